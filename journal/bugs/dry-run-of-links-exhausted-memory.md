# The dry run of many links exhausted memory

**What.** A dry run of 10,000 pairs with 25 figures each took a store of 256 MiB to 350.

**Found by** a model acting as a tester.

**Cause.** It gathered the claims and shapes of all its ids at once. So did the preview of a treaty and the recall of hazards, for thousands of ids.

**Fix.** All three go through their ids in parts that are bounded in bytes. A statement first reads only the links, which tell each part the chains that other parts lengthen. The peak was 190 MiB.

**Test.** `TestADryRunInPartsOpensWhatItWouldWhole` checks the answer. The memory was measured on real stores, before and after.

**Cost.** A dry run reads each id twice.
