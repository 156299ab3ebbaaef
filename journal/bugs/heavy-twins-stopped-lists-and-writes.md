# A partner's heavy twins stopped lists and writes

**What.** One phone saved 12 MB of long values under each of 16 spellings of an id. The other network's stores passed twice their budget, and took no closure.

**Found by** a model acting as a tester.

**Cause.** The share of long reports is by thing, but a group is judged whole. A mirror's batch was bounded only by its number of ids.

**Fix.** An id with over 1 MiB of long texts standing is heavy. Its group is then oversize, as one of 17 ids is: each id is judged alone, and none is clear. The load is counted after pruning, so replicas agree on it. Other ids fetch a heavy one without its long texts, and a mirror judges heavy ids one at a time. Every batch counts the bytes that it fetches, and begins again with fewer ids past its room. The peak was 202 MiB.

Judging a group one attribute at a time would keep such ids joined. It was not built, since one attribute can be as heavy.

**Test.** `TestLinkedIDsWithLongValuesAreListedAsTheyAreRead`.

**Cost.** A source can part agreed ids with long reports, as it could with 17 spellings. Their all-clears are then queued. A partner on an earlier release still judges them together. One round of calls can pass a batch's room by an id from each partition.

## It came back with guest layers

The outside script failed three times of three before release 0.5.0: a store of 256 MiB reached 356 to 360, the queue gave no answer in 30 s, and twice most stores took no closure. Release 0.4.0 peaked at 211 MiB beside it, and answered in 16 s.

A heavy id was abridged only as it was spelt for another store. Within a store it was packed whole, and a delivery held one from each partition (152 MB).
Its bytes then passed for many claims, so it counted as busy, and each of the 16 groups read all 16 in place, whole (159 MB, and 2 GB of allocations in 12 s).

`Pack` now abridges it at once, an abridged copy is never busy, and what is read in place for another id's group is abridged too. Together these gave a peak of 205 MiB, and the queue in 8 s. They were not timed apart.
A copy of over half a MiB is now decoded once as it is packed, which a busy id of some 50,000 claims also pays. The project's own test had asked only whether the answers were right. `TestAGroupHoldsNoLongTextsOfItsOtherHeavyIDs` counts the bytes.
