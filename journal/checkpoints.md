# The past is a list of ranges, not of verdicts

**Problem.** After a merge an officer asks what it changed, and an inquiry asks what was known at 03:10. The picture holds only the present.
The answer must be the same at every store, outlive every disk, and cost the merge next to nothing.

**Options.** Only the last was built. The others were ruled out by counting, not by measuring.

| Option | Why not |
| --- | --- |
| Log each change of verdict | 4 million rows in the full storm's merge, written on its path, by each replica, in an order that differs between them. |
| Keep old sheets of the picture | They are one store's, are not synced, and go with its disk. |
| Note each block as it arrives | A replicated write for each block, and no word of the network's own reports. |
| One checkpoint for the whole network | Every fact's past then needs one partition, and every checkpoint a round of all stores. |
| **Each partition notes its frontier, in its own private lane** | A verdict is a function of records and documents, so their ranges fix it. It is replicated, moved and backed up by what exists. |

**Bounds.** A merge pays at most 8 small records a partition and then one a minute, whatever its size. A fact's past costs one chain of at most 4,096 steps, and the thing's records.
A merge's changes cost two judgements of each thing that it touched, so at best they take as long as building those partitions' pictures twice.

**Ranges must stay readable.** Compaction joins blocks and sorts them by thing, and only the origin knows each record's position. An importer's old frontier may therefore fall inside a block.
Sending positions would cost the link about two bytes a record, and noting a fingerprint for each record more on disk. So a joined block keeps *seams*: which of its records came together.
They cost log₂ of the number of parts in bits for each record, and nothing for a block that came whole, as a merge's do.

**Cursors.** A cursor names each partition's checkpoint by 24 bits of its digest, and up to four logs' growth since. Another replica sends only the things that have records beyond those.
A false match is an earlier checkpoint, and only sends more.

**Alerts.** Rebuilding the earlier value for each poll of the feed would read the logs on every change. A row keeps its last turn between hazard and none instead, at one byte for a row that has had none.

**Wrong guesses.**

- That a later checkpoint by any store makes a time unsure. After a store was replaced, its first checkpoint had no lower bound, and made all earlier times unsure. The seeded test found it.
- That evidence of the past could use today's receipts. Ids that were linked then may not be now.

**Thinning.** At one a minute, a network whose every partition changes all day wrote 370,000 checkpoints a day, however few its reports.

| Option | Verdict |
| --- | --- |
| Delete old ones | No log is ever shortened, and repair would fetch them again. |
| Save sixteen in one record | A sixteenth of the records, but by estimate three quarters of the bytes, and only one store could tell the recent past. |
| One in ten minutes, always | An incident, which is what an inquiry asks about, would get the coarsest grain. |
| **A second token bucket,** of 120, refilled by time and by records | 38,000 a day beside a million reports, and 117,000 beside 80 million. A rush after a calm keeps a minute's grain for two hours. |

The price is that a thing which changed up to ten minutes from the time asked for can be `unsure`, where it was one minute.

**What it still costs.** Other readers of the private lane decode past checkpoints.
Rebuilding a whole picture with linked ids asks each partition for members from every other.

**Measured.** In turn with a build that has no recorder and no seams, a merge at a scale of 0.4 under full traffic took 9.73, 9.82 and 9.70 s against 9.93, 9.57 and 9.40,
and 237 to 240 core-seconds against 228 to 238. That is 1.7% and 2.5% by the medians. Ageing and each row's last turn were in both builds, so their cost is not in this.
[The manual](../internal/service/past/README.md#speed) has the reads.

Three fifths of a comparison is reading both pictures' records from the logs, and a seventh is judging. Adding the merge's records to the first picture would save about a fifth,
and taking the second from the live picture over half while the policy stands. Neither was built, since the first page is within its 10 s, if only just.

Each page went through all changes, to count them. Where they outgrow the cache, as the full storm's would under 1 GiB, that meant comparing again for every page. A batch now keeps its partition's counts,
and a page with no filter stops when it is full. At a scale of 0.05 on three busy cores, a later page went from 14 ms in two runs to 7 in one. A filtered page still goes through all.

## The full storm

The reads were first timed at a scale of 0.4, where the first page of changes took 3.3 s. On the full storm, in turn with `f2f813be`, it took 7.5, 8.9 and 9.2 s against 8.0, 8.2 and 9.0.
Both builds slowed alike as the host got busier, and [the other reads](../internal/service/past/README.md#speed) did not set them apart either. That cut had checkpoints, so nothing was unsure.

One read missed its 300 ms. Under `--memory 1GiB`, the first page from the end of the list took 3.3 and 4.0 s, and later ones 20 ms. A store's 462,000 changes only just filled its 64 MiB,
so the fuller partitions lost their tails and were compared again. Turning the first hundred pages had not shown that. The cache is now a quarter larger.
That was checked at a scale of 0.06, with the cache scaled alike: the page took 1,397, 1,640 and 1,711 ms before, and 13, 11 and 11 after. It has not been timed again at full size.
Keeping a change's place behind a pointer would also have made this storm fit, but only because its things have none.

## When a checkpoint's records began to come

The store that follows a merge takes a checkpoint of every partition when it ends, also of those that other stores record. It knew no time at which those had last been unchanged.
So in 11 of 40 runs of `TestArrivalsSayWhenEverythingCame` an arrival had no earliest time. A partition's own recorder now tells it, and 96 of 96 pass.

Reading that code showed that a checkpoint which failed to be saved still moved that time on, so the next one could claim too late a start. The time is now put back, and `TestACheckpointThatFailedDoesNotDateTheNext` forces that case with a full disk.
The time was also read after the ranges, so a record that came during the call could be dated a round trip late. It is now read before. That fault was found by reading, and has no test.

## A cut with no checkpoint

The merge's end was first compared with three earlier pictures: with none of the unsure records, with all, and with the hazards among them.
That left out a harmless value which one unsure record set and another changed back.

| Option | Verdict |
| --- | --- |
| Refuse the whole list | It would be refused for good, just after the worst kind of outage. |
| List every fact that has an unsure record | It is complete, but each sensor that repeats itself is in the list. |
| Try each prefix in order of stamps | Logs and their ranges cross in any order, so what had come need be no prefix. |
| **Try every subset for each fact, up to eight records, and beyond that list the fact regardless** | It is complete, and needs no knowledge of the rule. Each try supposes records over the fact's live claims, in memory. |

Working this out showed two more omissions. A revocation can be unsure as a record can, and can have restored a closure that the merge then lifts.
And the comparison took it that facts are only added, though a merge that parts two ids takes away what one had only by the link. Each has a test in `internal/store/past_unsure_test.go`.

**A cut of under a second is no merge.** A report may take up to a minute on a healthy link before that counts as a stall, so one that a brief cut held up is no later than a live one.
Nothing at the receiver tells the two apart, and alerts cover both. Listing each reconnection would also cost 512 checkpoints each time.

## One cut, listed twice

An audit saw `/v1/merges` list one cut twice. The first live replica of partition 0 keeps the journal of merges, and it read that journal only when it took over.
If it was cut off, another store listed the cut. The first then came back, went on from its own memory, and saved the same cut under another beginning. It could also leave the other store's merge open.

| Option | Verdict |
| --- | --- |
| Elect one keeper | On paper. Nothing else needs an election, and a save that failed but landed would still double a merge. |
| Join merges that overlap | On paper. A store that was away through two cuts would join them, and hide a closure that came between them and was then lifted. |
| **The first end stands for all that began before it,** and a keeper reads the journal again before it saves | The list is a function of the set of entries, and the format is unchanged. |

A store that returns may still list the time since the last end as a merge of its own, which has only live reports.
The first attempt to reproduce this parted the first two replicas from each other alone, and showed nothing. Isolating the keeper showed it in two of the three cases of `TestACutThatTwoStoresFollowIsOneMerge`.

## One thing, listed under each id

A merge's changes listed and counted a linked thing once for each id. Each partition is compared by itself, so the two ids' partitions must decide alike which row stays.

| Option | Verdict |
| --- | --- |
| Drop every id that is not the first at the merge's end, as the queue does | On paper. If the merge made the link, a closure that only the second id had would be lifted unlisted. |
| Drop it if its facts name the first in both pictures | Built first. It still doubled a thing whose first report came with the merge, and every unsure change. |
| **Drop it if the links themselves join the ids in both pictures, and under each subset of unsure records** | `TestAMergeListsAThingWithTwoIDsOnce` has both of those cases. Ids that the merge linked or parted keep their own rows, since their earlier states were their own. |

## A model that asked too much

With twelve seeds in place of three, seed 11 of `TestEveryStoreTellsThePastAsItWas` listed 13 changes where the model had 16. It failed in 6 of 15 more runs.
Two partners' merges ran at once, and the first ended a second before the other, when 26 of the other's relayed records had yet to come. The model took both backlogs to be whole at each end, which nothing promises.
It now takes from the arrivals how many of the other network's records had come by the earlier end. A merge must still have all of its own, and the later merge all of both.
The seed then passed 15 runs of 15, of which 8 met that case. Thirty seeds pass, and only that one meets it.

## Left open

- The first steps of chains still make the disk grow with the square of the restarts. A restarted store cannot simply continue its chain, since a step that it failed to save may yet land.
- The full storm's first page of changes has not been timed since checkpoints' dating changed. In one profile at a scale of 0.02, rebuilding the two pictures was four fifths of the comparison, and unsure records were not among its main costs.

## Three packages

`service/past` had grown to 6,060 lines, with all its state on one type. A count of the names that each file uses of the others showed where it could be cut.

| Cut | Outcome |
| --- | --- |
| The stored chains, and finding a checkpoint | Made, as `checkpoints` (670 lines). They use nothing of the rest. The chains' formats became private once writing a step and walking the steps had moved in too. |
| Comparing two pictures, for merges and for the change feed | Made, as `differences` (1,290 lines). It calls 13 methods of the past. The one call back, which asks whether a merge of only crossings changed a fact, is a function that it sets. |
| The recording of lags and merges | Not made. The readers go by a store's lags and the recorder by past pictures, so either order would export most of both. 3,940 lines stay. |

No stored name or call changed. One field that had to be exported would have joined a reply between stores, and is tagged out of it.
