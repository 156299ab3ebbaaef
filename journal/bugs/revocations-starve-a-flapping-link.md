# Many revocations starved a thin link that kept breaking

**What.** After 600 revocations in a cut, no report crossed a link of 200 kbit/s that was up for 5.5 s at a time.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Reports wait for documents. Every store fetched the same batch of 64 KiB at once, beside both sides' envoys, and a batch that is broken off is lost whole.

**Fix.** A store that waits for documents first asks for 4 KiB, and leaves any more to the envoys for a while. Its later batches, and an envoy's after a failure, begin at 16 KiB and double.
Beginning every exchange small was faster here, but cost round trips on sound links (`TestRoundTripsAtLinkUp`).

**Test.** `TestManyRevocationsCrossAThinLinkThatKeepsBreaking`. On the real programs the report now crosses in the ninth spell.

**Cost.** A new optional field in the exchange. A store can wait up to 10 s for an envoy that fetches nothing.
