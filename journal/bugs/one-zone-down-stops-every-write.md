# One zone's loss stopped every write

**What.** Five stores lay in zones of three, one and one. With the large zone down every partition had a majority, and no write could be stamped.

**Found by** a model acting as a tester, on running networks.

**Cause.** The committee's size went by the number of stores alone, so three of its five were in one zone.

**Fix.** It is three where the loss of one zone would leave two stores.

**Test.** `TestTheCommitteeOutlivesAnyOneZone`.

**Cost.** Such a network bears one faulty clock, where it bore two.
