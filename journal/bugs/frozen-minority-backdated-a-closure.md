# A frozen minority backdated a closure

**Found by** a model acting as a tester, on the real program.

**How it showed.** Three stores of seven or of nine were frozen for three hours. A closure that reached one as they resumed was stamped three hours early. With two of five, a read showed an overdue road as clear.

**Cause.** The frozen stores were most of a committee, of a store's witnesses, or of a partition's replicas, and agreed with each other. Their leases had stood still too.

**Fix.** Where the committee is not the whole network, each round first asks a quorum of all the stores, the same as a lease needs. Those who have left the era do not count. If one is ahead of the reading, the committee is asked, and a quorum must bear it out. A reader's default read asks such a quorum too, and hands its time to the replicas. Having replicas refuse old stamps was the other option, but the frozen stores may be most of them.

**Test.** `TestNoFrozenMinorityBendsAStamp`, and `TestStoresThatWereFrozenTogetherShowNoOverdueRoadAsClear`.

**Cost.** In a network of 4 to 16 stores, each round and each default read waits for one more round trip, to half of the stores. It was not timed. Stores that are no quorum tell no time, though they had no lease to write under before. A larger network is not covered, since the calls grow with the square of its size.
