# Seeds on simulated cores did not replay

- **Found by:** a model developer, who ran one build of `TestWipedRegionCostsTheOthersNoRead` twice by mistake.
- **Symptom:** seed 7 had different figures in every run. In 1 of 14, a region that was not wiped was 99.54% fresh for one second.
- **Cause:** a task costs the statements that it executes, and a miss of a `sync.Pool` depends on the garbage collector.
- **Fix:** a metered build has pools that drop nothing.
- **Test:** that seed runs twice, and its trace hashes must be equal.
- **Open:** the failing trace cannot be replayed, so the cause of its loss is unknown.
- **Cost:** none for the product.
