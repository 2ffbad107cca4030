# The tests failed on two cores with PostgreSQL installed

- **Found by:** an independent model tester of the README's commands.
- **Symptom:** `TestScenariosOnPostgres/chaos` did not recover in 3 minutes, and `all-wipe-warm` beside it served 14% of its reads. Both repeated at the first try.
- **Cause:** the test's load, not a state of the fleet. Seed 1 draws values of up to 32 KB that do not fit in memory, and PostgreSQL runs get four times the writes.
  The two scenarios' generators share one process, so the chaos run starved the other's clients. These are the same fleet and load on two cores, **without any fault**, in one run:

  | Share of the load | 0.25 | 0.5 | 1 | 0.5 | 0.25 |
  | --- | --- | --- | --- | --- | --- |
  | Fresh, in most seconds | 96-100% | 50-80% | 3-30% | 40-85%, from 3 s on | 85-100%, from 1 s on |

  The fleet returns to what it served before, so it does not sustain the overload. The whole load needs about 8 cores.
- **Fix:** below 16 cores, that one test scales its load with the core count. Its seed, faults and checks are unchanged, and so is its load in CI.
- **Test:** the two scenarios, together on two cores.
- **Failed attempts:** running the chaos scenario alone on two cores did not help.
- **Cost:** a small machine tests those faults under less load.
