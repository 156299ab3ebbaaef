# An export of an earlier time said "as of never" beside the partner's rows

**What.** With `known_at`, an export on a nearly empty network gave a partner no import point, though it showed that partner's reports.

**Cause.** Import points were saved only in checkpoints, and a partition gets a checkpoint only when its records change. An answer claims the least point of its partitions.
So one empty partition made it "never", and one quiet partition made it as old as that partition's last report.

| Option | Verdict |
| --- | --- |
| Leave out partitions that have no checkpoint | On paper. A partition can be empty because its backlog has yet to come, so the export would claim too much. |
| Give every partition a checkpoint at each cut and each merge's end | On paper. It is up to 512 more records for each merge, and a new chain in every partition after each restart. |
| Note the points every few minutes | On paper. An idle network would write and make calls. |
| **One entry in the journal whenever all partitions have been recorded at once** | That already happens at a start, a cut and a merge's end, and now after a carried file too. A partition's points are the later of that entry's and its own checkpoint's. |

**Cost.** A read of the past makes one more call, to the journal's partition.

**What remains.** On a link that stays healthy, a quiet partition's point is still that of the last merge's end. That is true, but less than the network had reached.

**Test.** `TestAnExportOfThePastSaysHowFarANearlyEmptyNetworkHadImported`.
