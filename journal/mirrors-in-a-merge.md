# Mirrors in a merge

## The problem

With every thing linked, the full storm on `storm` [had not finished after 420 s](mirrors-from-packed-claims.md#the-full-storm), and a stall was not ruled out.
This small drill, on four cores of a busy machine, shows the same symptom. The stores claimed the picture after 24 s, but had all given a status only after 74 s, when the history had nearly all come.

    entente drill --scale 0.05 --linked 1 --sample 500 --dir D --again --link satellite --links 1 --writes 300 --reads 50 --profile

## A feedback, which is mended

The profile showed parcels being encoded for other stores, though every store held every partition.
Each batch of a mirror was a default read, with its own barrier. A replica that lacks some backlog, or is slow to write, passes such a read on, and in a merge that is common.
The other replica then sent the claims decoded. Reading from it also voided the mirror's marks, so the next pass compared the label of every id. So load made more load.

| Option | Why not, or why |
| --- | --- |
| Have each batch insist on its own store | Each would wait for the backlog in hand, and still pass several barriers. Not built. |
| Read with no barrier at all | A list could show a report that no majority holds, from a partition that it did not ask about. |
| **One barrier for the list, over all the store's partitions** | Batches read those as they stand. The list ends by seeing that they are saved, and its import points are lowered to theirs. |

No parcel now crosses in that drill. In the seeded test, with slow disks, the earlier code passed on 28 calls and this passes on none.

The guess that this was what held up the status was wrong, at least at this size. The encoding was 5 of 307 core-seconds.

| Two runs each | Before | After |
| --- | --- | --- |
| Picture | 74, 88 s | 81, 76 s |
| Imported | 79, 69 s | 87, 79 s |
| Merged | 91, 88 s | **110, 100 s** |

So the merge was slower in both runs, for a reason that was not found. The first of them shared its cores with a compiler, and the later build has other changes too.
The change is kept because it removes a path whose cost grows with the load, and not for any time that it gained.

The passes are now logged. In the one run whose logs were read, each store made two or three, none failed, and each was smaller than the one before. So that run had neither a stall nor a livelock.
The first pass judges every id on the summary, and the later ones judge them again as the history replaces it. They took 10 to 30 s each, since six stores shared four cores.
A status waits for the pass in progress and then for its own, and its client gives up after 30 s.

Two smaller changes came after those runs, and were not timed. A join of sheets compares only those that it has reached, where it compared up to 40 at each row.
And the labels of changed ids are read from the verdicts that named them, without settling again.

## Passes that nobody asked for, which failed

A slow link leaves cores idle, so a store was made to begin a pass whenever it had judged a sixteenth as many facts as it watched ids, and after a start. It is kept as `experiments/mirrors-ahead.patch`.

| One run each, with the patch | Outcome |
| --- | --- |
| The small drill | The picture came in 73 s and the merge in 97 s, for 333 core-seconds. |
| Saving the full storm, on 32 idle cores | It took 327 s. The two stores whose logs were read made at least three passes of about three million ids meanwhile, of 28 to 61 s each. |
| Its merge on `storm`, under traffic | The picture was claimed at 37 s. The run's time ended 43 s after link-up, so it shows nothing of the merge. |
| Its merge on `fibre`, under traffic | It was still importing at 43 s, against 26 s in an earlier build, and was stopped soon after. |

A pass needs the labels of ids in every partition, so after a crossing it had partitions judged that were waiting for their backlogs. One pass of 3,818 ids took 17 s.
Reading those labels took 148 of 1,258 core-seconds on `fibre`, and 234 of 1,178 on `storm`. The cores were not idle while summaries were being made and read, either.

## What is left

The full storm on `storm` has still not been run to its end, and the time on `fibre` has not been taken again.

An import of 26 s leaves 9 s of the 35, which is about 250 core-seconds for twelve million pairs and replicas, or 20 µs each. Unpacking and the rule alone take 22.
So no second pass over the claims can meet the aim, however it is scheduled. A linked id must be judged only in its group, and the digest and the checkpoints must cover groups. That would also spare the pass after each start.
