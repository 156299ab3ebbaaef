# One dead partition held up the whole outbox

**What.** Closures for healthy partitions were not sent.

**Found by** a model acting as a tester, on running programs.

**Cause.** A batch with nothing else gets a 503, which was asked again for half a minute, and then again from the front.

**Fix.** `Flush` goes through the outbox in two lanes: see [the design](../agent-judges-nothing.md#sending). A first fix stepped over only single results that said to retry, and the script still failed.

**Test.** `TestABatchThatIsWhollyUnavailableHoldsUpNoOther`.

**Cost.** Reports that are put off arrive after later ones. Speed not measured.
