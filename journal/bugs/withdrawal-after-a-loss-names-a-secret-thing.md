# A withdrawal after a loss named a thing that only secrets spoke of

**What.** A source's home-only report went in a loss, and the source then withdrew it. If another source had a home-only report on that thing, the withdrawal crossed, and told partners that the thing exists. So did the retry of a withdrawal that was already held, once such a report had come.

**Found by** a model, by reading the code and then in a test.

**Cause.** A withdrawal was held only if its thing had no record at all. Another source's secret says nothing about what the withdrawal takes back, nor that partners know of the thing.

**Fix.** It is held unless the thing has a shareable record, or it stays at home for good. It is released as before. The first fix also let it cross beside any record of its own source, and a tester got it out beside one on another attribute.

**Test.** `TestAWithdrawalAfterALossNamesNoThingThatOnlySecretsSpeakOf`.

**Cost.** After a loss, more withdrawals of nothing wait for an officer, and raise `repeat_held`.
