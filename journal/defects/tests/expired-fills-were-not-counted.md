# `long-pause` counted no rejected fill

- **Found by** a full run at ddc1ebbd, while the host took almost four of eight cores. No promise was violated.
- **Symptom.** `increase(lodestar_fills_rejected_total)` was 0 after the resume. Six further runs gave 9 to 25, with e8156078 as with the new code.
- **Cause, from reading.** After a pause, a fetch ends by its value, its timer, a refusal or its connection's end, in any order. Only the first two counted it. The failed run kept no log, so which of the others it took is not known.
- **Fix.** Every end of an expired fetch counts. The scenario is unchanged, and four runs gave 19 or 20.
- **Test.** Both cases of `TestFillThatEndsWithoutAValueAfterAPauseIsCounted` failed without it.
- **Cost.** One comparison for each reply without a value.
