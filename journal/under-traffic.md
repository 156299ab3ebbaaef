# What traffic costs a merge

## The problem

With the picture on disk, the full storm on `fibre` under 5,000 writes and 1,000 reads a second a side took 25 to 37 s, where release 0.1.0 took 14 to 18. On a machine
that was short of processors it collapsed: the import took 102 s, and no status answered until 214 s.

The runs here are a quarter of the storm and of the traffic, with six stores on one machine of 8 cores, unless they say otherwise. That showed the same fault: 30 and 32 s,
and 204 and 222 core-seconds, against 0.1.0's 13 and 18 s, and 88 and 124. **The machine's speed varied by a factor of 1.6 between runs**, as the time of the importer's pass shows.
So counts are better evidence than times.

Traffic costs by the second, about 4 cores of the 8. Whatever lengthens the merge is therefore paid for twice, and small faults grow.

## How often a fact is judged

A profile said only that settling was a quarter of the time. A line of log for each settle, with its cause and its counts, said why. Each network has a million facts.

| | Facts judged | Adopted | Settling, core-seconds |
| --- | --- | --- | --- |
| Least possible | 2.0 million | 4.0 million | |
| Before | 4.6 million | 1.4 million | 58 |
| Verdicts go before other imports | 2.3 million | 3.8 million | 21 |
| And wait for the partition's backlog | 2.1 million | 3.9 million | 20 |

The step from 58 to 21 spans other work on the rule and the runs, which made each fact cheaper. The counts owe nothing to that.

**Adoption failed under load.** Cores were handed out in order of asking, so an importer's verdicts waited behind every pass that it had fetched: 13 s, in the partition that was traced.
The other replicas gave up after 10 s, judged for themselves, and later went through the offer as well. Verdicts now get a core first. They are work that must be done anyway.

| Other ways | Why not |
| --- | --- |
| Wait for the offer without a limit | A status at the replica would wait behind that call. |
| The importer announces that it has judged | One more message, which can be lost or come before its blocks, and so still needs a timeout. |

**A crossing judged the field's facts again, just before the import did.** On `field` most facts lie in several eras, so the crossing at link-up had every replica judge them, and the
partner's revocations did so once more. Then came the urgent lane, and then the bulk. Background judging now waits while the importer knows of more records for the partition, and
for 3 s after a change of policy. At a tenth of `field`, settling fell from 40 core-seconds to 22. Nothing is put off past a status, which judges whatever is due.

**Three callers held three cores for one partition.** The importer and both replicas want it judged at the same moment, and two of them only waited for the partition's turn.
With one bulk core a store, these runs could not show that. It was found by reading the code, after stores of 4 cores on their own machines had used only half of them.

## The status

| It did | Now |
| --- | --- |
| Settled a partition, then stopped its writes and settled it again | Stops writes only to take a snapshot, and judges that |
| Counted new records twice, the second time with writes stopped | Counts once, from the same moment |
| Shared a count only with callers who reached that partition earlier | Shares any count that began after the caller's barrier |
| Went through the partitions in order, so two statuses kept step and used one core | Each takes its own order |

What is left is in proportion to the writes since each partition was judged: about 60 µs for each fact that they touched, on every replica.

## Busy facts

`BenchmarkBusiest` has the storm's busiest thing at its full size, and times a write followed by a read. These are from a busy machine.

| | Inputs | Judged for each read | ms |
| --- | --- | --- | --- |
| Reference, whole sources frozen | 11,738 | 6,360 | 4.6 |
| Reference, single claims frozen | | 2,662 | 0.8 |
| `field`, whole sources frozen | 60,781 | 48,285 | 120 |
| `field`, single claims frozen, and the place | | 8,440 | 7.9 |

**Room.** A frozen claim took 280 bytes with several pointers, so 180,000 fitted, of the storm's two million. It now takes 48 with none, and 14 for its index. When the room is full,
a fact may turn out one of under half its size.

Leaving frozen claims on the disk was the plan, and was not built. A new claim needs its own source's frozen ones, so the run would need an index by source. A run of its own for each
fact would spell more tellers than it held claims.

**Ties.** Freezing whole sources failed on `field`. One report in fifty is a repeat, so nearly every source of a busy fact has repeated or been repeated, and that kept all its claims warm.
Letting repeats freeze would not have been enough: thawing a source thaws the sources that it repeated, and so on through all of them. So the unit is now a claim, with *ties* to
whatever can change its role: its witness, its number, its original or its bulletin.

A fact also records only the frost that its frozen claims need, with a quarter of the window to spare. It used to record all that there was, so a withdrawal of the newest report thawed everything.

**Places.** A fifth of that 120 ms chose the thing's place, from all its sightings. The best sixteen are now kept, with each teller's highest number and each witness's last withdrawal, which
show whether a new one can be weighed without the rest.

**What the property test found.** It compares every answer with that of judging all, after each arrival.

| After | Fault |
| --- | --- |
| 1 seed | Beside a summary, a ruling that names a frozen claim made the fact incomplete. Such a fact is now judged whole. |
| About 1,000 seeds | A home-only telling is kept even when superseded, and the telling that superseded it had frozen. |
| About 3,000 | A repeat had frozen as an echo of an unreadable claim, which was then superseded. |

After the last, 4,800 more passed. The test's default of 30 would have found neither of the last two, so each has a test of its own.

**Not frozen:** rulings, and each bulletin's first telling. Whether an old bulletin can matter again depends on its issuer's editions and numbering, which no tie expresses.
They grow with the history, as the live claims grow with its rate. So the busiest fact at ten times the data is still dearer.

## History

A page of a fact's history read all its records twice, to count each observation once. A gauge with 2 million took 1.1 to 2.4 s a page in 0.1.0, and 0.1 to 0.3 s with 200,000.

| Option | |
| --- | --- |
| An index on disk | It would cost every import, for a page that few facts are asked for. |
| A digest of each block | Retries lie in other blocks than their first copies, so on `field` no two could be added up. |
| **Remember each observation's hash and narrowest stamp** | Chosen. Reading a block twice is then harmless, so joins do not matter. |

The first page takes 1.5 s, and later ones 2 ms at either size, with a write before each. With a Go map the first took 234 MiB, mostly garbage from its growth. Slabs take 84.

## Latency

An execution trace of one store showed where calls waited.

- **At the first collection after link-up, for 100 to 160 ms.** The runtime had left only the runway that an idle store needs, so every goroutine that allocated had to help with marking.
  Collections are now begun by hand at 60% of a larger goal. Waits of over 8 ms for that fell from about 130 in one trace to 1 in another, for 80 MiB more at the peak.
  The 99th percentile did not show it: 393 and 184 ms with the change, and 299 and 418 without, in turn.
- **For the machine.** In the first seconds the links run at their full rate, and six stores, six gateways and the load share 8 cores. A goroutine that was ready waited 20 to 150 ms at the
  99th percentile, and a write has about six such steps. 0.1.0 suffers the same there.
- Not for the disk: a sync mostly took 1 to 3 ms.

## While every picture is rebuilt

After an upgrade, each read rebuilt its own partition, so that all 256 were under way at once. On the full storm, with a merge beside that, writes waited 12 s and a store took 3.2 GiB.
Half the cores may now rebuild. That favours writes and memory over reads. One run of each:

| | Writes at 99% | Reads at 99% | Peak, MiB | Merge |
| --- | --- | --- | --- | --- |
| No bound | 5.1 s | 3.0 s | 1,206 | 23 s |
| Half the cores | 0.9 s | 7.2 s | 991 | 32 s |

The work is the same, and the merge times are within the machine's spread, but one pair cannot show that the bound costs the merge nothing.

## Where it stands

On a new seed, in turn with 0.1.0. The machine is saturated in every run, and the aim of 50 ms is missed by both.

| | Merge, s | Core-seconds | Writes at 99%, ms | Reads at 99%, ms |
| --- | --- | --- | --- | --- |
| 0.1.0 | 17.0, 18.8, 18.5 | 114, 126, 121 | 582, 877, 959 | 221, 299, 385 |
| Now | 17.9, 16.1, 14.5 | 115, 102, 91 | 471, 463, 504 | 236, 219, 262 |
| Now, with a store killed | 20.4 | 117 | 557 | 270 |

`field` over one link took 33 s. Two other runs, one with a store killed, asked for summaries although the backlog needed 16 s of wire, and took 122 and 182 s. Why they asked has not been found.

## Wrong guesses

- That busy facts were the regression, as the first profile suggested. They were a tenth of it on the reference. They do decide `field`.
- That a better page cache was wanted. Reading pages is under a twentieth of a read.
- That a tenth of the storm with few writes would show what a merge judges. Adoption worked there, because nothing waited 10 s.
