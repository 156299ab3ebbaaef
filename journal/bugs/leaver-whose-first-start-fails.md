# A leaver whose first start failed handed over nothing

**What.** A network left while its stores were down, and their first start failed. At the second they gave the former partner none of their last reports.

**Found by** a model, by reading.

**Cause.** A store lists its reports when it first hears of the leaving. The failed start had saved the leaving, and kept the list in memory only.

**Fix.** A leaving that comes from the node's folder reaches the disk only together with the list.

**Test.** `TestALeaverWhoseFirstStartFailsHandsOverWhatItHadSaved`.

**Cost.** At that start, the folder's new documents are saved a moment later.
