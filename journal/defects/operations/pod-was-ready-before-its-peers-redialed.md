# A rolling upgrade stopped one admission server before the nodes had reached the other

- **Found by:** `TestDefaultValues` of the Helm chart, on two contended cores. No release had the chart.
- **Symptom:** 85 misses were refused with `no admission server is reachable` or `admission server is shutting down`. The second server was stopped 2.3 s after the first had started at a new address.
- **Cause** (from the pods' logs and the code): a pod was unready for exactly the DNS cache's time. A peer that gets the former address at the end of that time dials it for up to 3 s, and then waits up to 250 ms.
- **Fix:** a pod of any role is unready for 5 s more.
- **Test:** none fails reliably without the fix, because the former address must be unused and the last lookup late. The chart's tests pass with it.
- **Cost:** 5 s for each pod of a rollout, beside the default of 30 s.
