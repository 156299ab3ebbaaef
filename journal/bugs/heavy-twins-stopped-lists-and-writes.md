# A partner's heavy twins stopped lists and writes

**What.** One phone saved 12 MB of long values under each of 16 spellings of an id. The other network's stores passed twice their budget, and took no closure.

**Found by** a model acting as a tester.

**Cause.** The share of long reports is by thing, but a group is judged whole. A mirror's batch was bounded only by its number of ids.

**Fix.** An id with over 1 MiB of long texts standing is heavy. Its group is then oversize, as one of 17 ids is: each id is judged alone, and none is clear. The load is counted after pruning, so replicas agree on it. Other ids fetch a heavy one without its long texts, and a mirror judges heavy ids one at a time. Every batch counts the bytes that it fetches, and begins again with fewer ids past its room. The peak was 202 MiB.

Judging a group one attribute at a time would keep such ids joined. It was not built, since one attribute can be as heavy.

**Test.** `TestLinkedIDsWithLongValuesAreListedAsTheyAreRead`.

**Cost.** A source can part agreed ids with long reports, as it could with 17 spellings. Their all-clears are then queued. A partner on an earlier release still judges them together. One round of calls can pass a batch's room by an id from each partition.
