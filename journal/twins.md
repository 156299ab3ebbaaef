# A twin's closure queues the fact

The sweep below has given way to [an index](spelling-index.md), and the join to [groups and mirrors](linked-ids.md).

## The problem

A closure of `bridge/a7` left `bridge/A7` settled, clear and in no queue. The receipt and the fact's sentence named the twin, but a list, a map, an export
and a webhook did not. Nothing can tell whether the two are one bridge, so the right answer is a queued fact. Twins hash to different partitions.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Join them when saving | Some registers tell things apart by capitals, and two networks can each begin one in a cut. |
| Judge them together | A verdict would rest on another partition, and every import would pay for it. |
| Have a store write a repeat of the hazard on the twin | The rule would queue it with no change. But the store would invent observations, that cross and last for ever, and would have to take them back. |
| **Judge each alone, and join them in the read** | Judging, digests and summaries do not change. A network with no twins pays one look at a flag, and a list one more call. |

## Knowing the twins

The directory had only the odd names. That finds a plain name's odd twins, but to list the queue it would have had to look up the plain form of every
capitalised name, each time. So it now keeps the set of names that do have twins. An odd name's plain form is looked for once. From then on the replica
that would hold it watches its new keys for it, which it does only in partitions where that can matter.

A held odd name that is known to be alone now skips the read that every write of it used to make. That made it affordable to take `007` and `7` for twins,
which makes every padded id odd.

Five stores in one process, 20,000 facts, on a machine with a load average of 95:

| Pairs of twins that disagree | First page of the queue | First page of facts |
| --- | --- | --- |
| 0 | 5 ms | 16 ms |
| 100 | 13 ms | 20 ms |
| 10,000 | 472 ms | 24 ms |

The queue, exports and webhooks read every pair, at about 47 µs each. Two networks that load one large register in two spellings would feel that.

## What went wrong

- The audit's things had always been twins, on purpose, and nobody had noticed that they were also tests of this. It failed at once: a fact that is
  queued for a home-only twin is marked home-only. The mark is right, since the queue would give the twin away. The audit now checks twins too.
- The twin was first read with `stale` allowed, so that a read would need no second majority. A store under load gives up on a majority after 100 ms of such a read,
  and the answer would have been labelled stale unasked. Found by reading the code again, and by the audit's second seed.
- The same seed found a follower left with an old count of inputs. The feed read a fact's twins at any replica, and one that was behind on an import overwrote what the follower
  had just been sent. Twins are now read where the cursor counts, and if another replica answers, that partition is sent again.

## A twin that has just been imported

Each store looked for new names every 0.3 s for each store of the network. With three, a reader in a tight loop after a heal got an unflagged all-clear for 0.4 to 1.0 s,
under an import point later than the twin's closure (six cuts).

| Option | Why not, or why |
| --- | --- |
| Look before every read | It goes through 256 partitions, and in a large network calls a third of the stores. Not built. |
| Show the whole network's import point on a read of one thing | It would be exact, but each thing would wait for the slowest partition of a merge. Not built. |
| **Look if the picture has taken in a name that could make a twin, within a budget** | A network with no odd names pays two atomic loads. |

In six more cuts, no read was unflagged once the store held the twin. For 0.03 to 0.25 s the twin's partition was still crossing after the thing's own had its new point.

The same review found a depth of 2 in no queue beside a twin's `very deep`, and a ruling's dry run that foretold `clear` where the ruling did not give it.

## Behind the barrier

The budgeted look gave false all-clears at a store that had been paused, and at any store once the budget was spent. A model acting as a tester showed the first.
Only the last option was built.

| Option | Why not, or why |
| --- | --- |
| Save an index of spellings in the partition of the folded name | A read would stay cheap. But it is a record for every capitalised or padded name, and imports and old data would still need the look. |
| Announce each odd name to a majority of that partition, and read a majority | It covers no import, and a restarted replica must look everywhere all the same. |
| Look only after a gap in contact | A store cannot tell that it missed one announcement. |
| **Look in every partition, behind a barrier, before every possible all-clear** | Exact, for imports too, and it removes the budget and the counters of gains. |

Readers share a round, and a store has one in flight. It rests 2 ms between rounds for each store past the third, so a read at 256 stores waits up to half a second more; that was not run.
While any partition lacks a majority an all-clear is refused, so two dead stores of 256 can stop them all but for stale reads. At first such an answer was given, and queued. Two scenarios of the
simulation then found one set of inputs with two verdicts, which the guarantees forbid, and the check was left as it was. An index of spellings would end the refusals.
At a tenth of the storm on `fibre`, under traffic, on 32 cores, three runs each: the median read went from 6.9 to 8.4 ms to 14.0 to 15.7, and the 99th percentile from 32 to 63 ms to 99 to 127.
That is with the other fixes of the time, among them reads that wait for a majority to hold what they show.
The round also yields the points that all partitions bear out, and an answer with a harmless value shows no later ones. So a twin that is still crossing is no longer behind its label.

## Rulings

A ruling on the queued fact clears it only if it [names the twin's inputs](bugs/no-ruling-cleared-a-twins-doubt.md).
Two other ways were reasoned through, and each gives a false all-clear. A ruling that is provably later than the twin's reports may still have been made before a partner's
closure had crossed. Rulings on both twins may be by two people, neither of whom saw the other name.
