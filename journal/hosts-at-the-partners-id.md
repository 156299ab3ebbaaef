# Hosts at the partner's id

## The problem

With [guest layers](guest-layers.md), a merge under linked ids took 2.6 to 3.1 times as long as one under shared ids, and all of the difference came after the import. The aim is 1.25 times.

## Where the time went

These are profiles of `entente drill --scale 0.0156 --partitions 8`, with three stores a side, on four cores of a busy machine. The figures are core-seconds in all six stores.

| | Shared ids | `--linked 1` |
| --- | --- | --- |
| All judging | 3.3 | 13.0 |
| The rule, and what is noted of its inputs | 1.5, with a third borrowed | 1.9 |
| Decoding and pooling a group | | 2.2 |
| Finding which guests have changed | | 1.0 |
| Packing guests, writing them and reading them back | | 3.4 |
| Writing rows and finding memos | | 1.4 |

So the rule was a seventh of the work. The rest was about fifteen scans of each partition's runs, none of them over a sixth. Stores were computing or waiting for a core all the time, and never for each other.

Two more causes showed only in a log of each round.

- **The merge paid for the cut.** The drill's link came up seconds after the last upload, and the background rests for twenty times as long as it works. So the home network's claims were copied in the merge too.
- **Busy things.** Once the drill's traffic was aimed at the storm's own ids, each of the four or more rounds of a merge copied and judged whole every busy thing that had been written to.

## The roofline

The rule must see a pair's claims once, on two replicas of three. Beyond a shared id, a pair needs one more set of rows and two memos. In the profiles below that is about a third of what judging takes, and judging is about 40% of a merge. So the floor is about 1.15 times.

## What was changed

1. **A lodger takes its host's rows as they arrive.** Only their label is kept as a guest. Each cargo has its own runs.
2. **The host is an id under which the home network does not report.** The group elects it from its reporters, so no hint is needed and stored pairs get it too. Imports then land where they are judged. A change of host judges the group three times, so only the background makes one.
3. **Less is read and copied.** A plain group is pooled as it is decoded. A backlog's things are named without their labels. Scans borrow their buffers, and a memo is found in the page that is in hand.
4. **Hosts are judged with their partition's backlog,** on the guests as they stand, and the third replica borrows their rows. That is left out if the partition's own lodgers show that many guests are out of date, as with three networks or a crosswalk that crosses in the merge.
5. **A busy id is read in place** if the same store holds it, [without its skippable claims](busy-linked-facts.md).
6. **The background judges as soon as writes pause,** and gives way to a merge. The drill awaits that, as it awaits packing, and counts it under saving. That makes the linked merge's start easier than it was.
7. **Watches lie in a table of their own.** Two maps' entries for each pair took 226 MB of a store's heap in the full storm, or about 52 bytes each. A slot has 16 bytes, and two thirds to five sixths are in use.

## What each gained

These are single runs of `--workload field --scale 0.03125 --partitions 8 --stores 1 --writes 150 --reads 30`, on the same busy cores. With one store nothing is borrowed. The rule took 3.3 to 3.5 core-seconds in each, which shows that they can be compared.

| | The merge's core-seconds | Of those, judging and moving |
| --- | --- | --- |
| Shared ids | 14.9 | 5.8 |
| Changes 1 and 2, with the cut's claims still to move | 31.9 | about 14 |
| With 3 and 6 | 24.8 | about 9.5 |
| With traffic on the storm's own ids, and the queue's index | 32.0 | not taken |
| With 4 and 5 | 26.0 | about 12 |

With 4, the time from the import's end to the merge's fell from 8.8 s to 3.2 s, and the import itself rose from 3.0 s to 5.7 s, since it shares the cores. Changes 1 and 2 were not timed apart, nor were 4 and 5.

These are single runs of `--scale 0.004 --step 2h --writes 50 --reads 10` on the same cores, with all the changes and three stores a side. That is only 31 pairs a partition, so too few for hosts to be judged with a backlog.

| | Merge | Core-seconds | |
| --- | --- | --- | --- |
| Shared ids | 3.4 s | 10.9 | A restart with its first lists 0.98 s, a new treaty 0.76 s |
| `--linked 1` | 5.6 s | 18.2 | 0.82 s and 1.03 s |
| With `--crosswalk cut` | 4.7 s | 16.3 | |
| On `satellite` | 9.9 s | 26.0 | |
| Six stores a side | 13.2 s | 45.4 | |
| Three networks of one store | 5.0 s | 16.8 | |
| With `--crosswalk undone` | Not ended after 160 s | | Rounds took 15 to 45 s, and each status timed out |

**So the aim is not met: on busy cores a linked merge takes about 1.7 times the work.** On 32 idle cores there is no figure yet. The one attempt gave each drill 55 s, and the linked one had not merged by then, since it had waited 37 s for packing. With shared ids that wait was 32 s, and the merge 2.3 s. Twelve stores were not run.

## Options that lost

None of these was built.

| Option | Why not |
| --- | --- |
| Keep no guests of a partition in the same store | A host's guests lie in all 256 partitions, so they must be gathered in a batch anyway. Both ids' claims would then move in every merge, where an elected host moves none. |
| Hand a host's rows to its lodgers in memory, undecoded | It saves about a thirtieth of the work, and takes about 1 GB at full size. |
| Both ids host until one has a home report | A change of host would be free, but a thing that only the partner reports on would be copied and judged twice in the merge. |
| Keep whichever host a group has, if it will do | Replicas would then differ in their hosts for good, and would never compare their joint verdicts. |

## What failed

- A background round that gave way to a merge failed as unavailable, so its query tried again at once, on other replicas too. In the full storm such rounds ran back to back during uploads, since repair within a network also counts as a merge. It is now cancelled.
- A pass that failed still named the guests that it would have dropped, and they were followed no more, though it had kept them. That was found by reading, and no test shows it.

## What stands in the way

- After a shifted crosswalk has been undone, former links chain every id to 32 others, so each is judged by itself with that many guests, and each write has them all judged again. Each also reads a busy id in place for itself, which may have made that worse. The case was not run before these changes.
- A lodger's rows are packed, read and written again, and indexed for the queue. With the host's memo that is about 3 of the 12 core-seconds above, and it cannot begin until hosts in all partitions are judged.
- A change of host costs about twice a whole round, once. Saving the storm above took 222 core-seconds, against 158 with shared ids.
- On twelve stores, three quarters of the busy guests are in another store, and are still copied whole.
- The disk grows by the pair: by estimate about 1 KB for each set of memos, guests and first copies of rows that has yet to be joined. In the full storm a store had 4.5 GB after 20 million reports.
