# A leaver whose first store had just died handed over nothing

**What.** One store of three was killed or paused just before its network left. None of 50 closures crossed, the link closed for good, and the former partner showed them settled open.

**Found by** a model, testing [the bound on last reports](leaver-hands-over-later-reports.md) on the real programs.

**Cause.** Only the envoy kept track of when its network was last known to be a member. The store that took over knew no such time, and signed an empty inventory.

**Fix.** The first three stores of the map keep track too. Each lists as soon as it hears of the leaving, under the same five seconds, and publishes its list unless one as full is there. The fullest is used.

**Since then.** [Every store lists for itself](leaver-that-was-down.md).

**Test.** `TestALeaverWhoseFirstStoreHasJustDiedHandsOverWhatItHadSaved`.

**Cost.** Three stores keep their leases renewed when idle, where one did, and each may publish an inventory.
