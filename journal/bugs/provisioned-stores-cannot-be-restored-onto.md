# A restore onto new stores failed if they had been provisioned

**What.** `node add` says to provision new stores. If all the old ones were gone, `restore` and `accept-loss` then gave 503 for good.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The network went on without its earlier stores only if some store said that it had been emptied.

**Fix.** It is enough that no earlier store is found with its disk.

**Test.** `TestAllNewStoresMayHaveBeenProvisioned`.

**Cost.** A restore at a wholly new site that is only cut off from the old one declares a loss, as it already did if the stores were not provisioned.
