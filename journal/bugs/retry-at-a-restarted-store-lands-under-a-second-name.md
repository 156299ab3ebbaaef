# A retry at a restarted store landed under a second name

**What.** 30 reports on names with a stray space had joined held names. Sent again to a store in its first second, they were saved as sent, and the crew's later closures went to the new names.

**Found by** a model acting as a tester, on running networks.

**Cause.** Writes did not wait for the store to learn the network's odd names.

**Fix.** A write with a doubtful name first learns them, and so does any write at a store that has just started or woken.

**Test.** `TestAStoreThatHasJustStartedLandsANameWhereItIsHeld`.

**Cost.** Such a write waits for a round of calls, and for 2 s at most.
