# Sound replicas raised `picture_wrong` where imported blocks overlapped

**What.** In an upgrade check with linked ids and cut links, a store raised `picture_wrong` against a peer and rebuilt a partition. It was a false alarm, and the upgrade had no part in it.

**Found by** the check in `journal/experiments/audit/upgrade_linked.py`.

**Cause.** An imported block cannot be cut, so a log may hold two that overlap, such as [76,80) and [77,181). A layer that is built from both keeps each claim once, but counts the common records twice in its labels, and is not marked unchecked.
In a partition with a linked id, the print added the sum of all labels to the hash of the verdicts. Replicas with other blocks therefore differed, and a rebuild from the same blocks did not end that.

The kept files showed it. The two stores had the same rollup of groups, and the same rows but for one fact that was still being written. Against the logs, the peer's label for one origin was too great by exactly records 77 to 79, and a third replica's was exact.
The first store's was off too, and its blocks were not kept. The first guess, that a group had not been judged again after a crossing, was wrong.

**Fix.** The sum of the labels is a field of its own. If it alone differs, the store builds the partition's layers again from its own logs, and raises the alarm only if the claims differ. It does so once for each peer and difference, since later records do not change one.

| Other option | Why not |
| --- | --- |
| Leave the labels out of the print | Nothing would find a wrong claim under a linked id. |
| Mark such a layer unchecked | Its audit reads the same blocks, so it would be audited for ever, and never compared. |
| Count each record once | It is the better cure, but needs the records of a layer that may already be finished. It was not built. |

**Test.** `TestBlocksThatOverlapDoNotMakeAPictureWrong`. `TestWrongRowsOfLinkedIDsAreFoundAndMadeAgain` still finds a wrong claim.
Fault drills with linked ids had raised the alarm three times in one run, and twice in another. Two more with the fix, each left running for five minutes after its merge, raised none. In a third, without it, the replicas' saved joint verdicts were equal in all 949 comparisons.

**Cost.** Replicas whose labels differ audit the partition a few times, and again after a restart. Their joint verdicts are not compared where the doubled records are a linked id's, since those labels are the basis. A wrong claim that the audit finds leaves no `picture-wrong-*` files.
