# One source could pile more claims on a fact than a store can judge

**What.** 189,000 short bulletins on one fact took stores with 256 MiB to 448, at home and at the partner, and home refused writes. Reports that reuse one number pile up likewise.
A batch of 3,000 witnesses with no time token, on a fact that had 24,000, took over 30 s.

**Found by** a model, trying to get round the limit on long texts.

**Cause.** Nothing supersedes such claims, and a fact is judged whole. The check for retries read the whole fact again for each session of a batch.

**Fix.** A store counts each source's reports on each fact, in a fixed table, and after 4,096 asks a replica how many stand, beyond one for each boot and witness. Past one for each 4 KiB
of the budget, that source's reports on that fact are told to retry. A batch reads a large fact once. The same flood now peaks at 207 MiB.

**Test.** `TestOneSourceCannotPileClaimsOnAFact`, `TestABatchOfManyWitnessesReadsItsFactOnce`.

**Cost.** A hash for each report. With 256 MiB, a feed that has changed one fact in 65,536 editions waits for more `--memory`.

**Still open.** The limit is home's, so a partner with a smaller budget can be outgrown. One source's 112,000 witnesses on one fact took a 256 MiB store to 348.
