# Sending each source's latest claims first

A verdict depends only on each source's latest claim on a fact, which is about a third of the records. Sent first, they
would make the whole picture right long before the history has crossed. The bar for keeping it: the picture at least
twice as soon on `satellite`, for at most 15% more bytes, with the import point still truthful.

It was built end to end and timed. **It clears that bar narrowly, and is not in the product.** The picture came 2.05 times as
soon on a quiet link, for 7.2% more bytes, and 2.08 times as soon in one of two runs with the standard traffic. But it does so
only if urgent things wait 131 s for their history, against a target of 45 s. It also triples the stores' work in a quiet
merge, and [was not made sound](#what-was-still-unsound) against a partner that lies.

## What was built

`experiments/latest-first/prototype.patch` applies to commit `480aaf1`. Its "gist" is the latest claims of a block. That
is not the [gist that a home replica is sent](gists.md), which came later and crosses no link.

| Step | How |
| --- | --- |
| Choosing | An importer that gets under 1 MiB/s, and has over 10 s of backlog, asks for latest claims. There is no option. |
| Splitting | The exporter splits a block on demand, and seals the latest claims under a lane that no log has. A record is left out if one in any large block of its partition and lane supersedes it. |
| Admitting | The importer verifies the seal and the stamps as for a block, and sends the claims to each replica. |
| Holding | In memory only, and in no frontier. They are counted, digested and listed in histories like any records, so the holdings digest still determines the picture. |
| History | Fetched once no home store wants latest claims, joined to them, verified against the block's own seal, and stored as usual. The disk format is unchanged. |
| Status | The import point moves as before. Beside it, `picture_as_of` appears while the picture is ahead. |
| The drill | "Picture complete" is when every store's status claims the picture as of link-up. It then reads 600 things, and again after the merge: every input from before link-up must have been there the first time. |

## The floor, in bytes

`floor`, which is in the patch, splits every block of one network's full storm. On `satellite` time is bytes, so these
ratios are the most that any implementation can reach with this codec.

| The picture comes this many times as soon | Generated, five-minute uploads | A drill's store, one-hour uploads |
| --- | --- | --- |
| Each block split by itself | 2.15 | 1.96 |
| Superseded within its log | 2.18 | 1.99 |
| Superseded within its partition | 2.18 | 2.20 |
| The same, with the urgent lane sent whole and first, as now | **2.01** | **2.03** |
| Whole blocks, MB | 401.8 | 444.5 |
| More bytes for both halves, within the partition | 8.3% | 7.4% |

The first estimate, from `experiments/latest-first/main.go` on eight partitions, was 2.13. It split the urgent lane too, and
took each partition to have one log a lane. In the drill's store it had several, and a source's claims were spread over them.

A merge takes some seconds to start and to end, so 2.03 on paper is under 2 in a drill. To pass, the urgent lane must be split
too, and its history must wait behind the latest claims of everything else. That is the variant timed below.

## The full storm, timed

2 x 60 million observations, `--step 1h`, seed 401, three simulated `satellite` links. Both networks shared 14 cores of a
busy 32-core machine. The two quiet runs ran at the same time, from copies of one snapshot. One run each.

    ENTENTE_TRIAL=plain  entente drill --dir D --again --link satellite --writes 5 --reads 1 --sample 200
    ENTENTE_TRIAL=urgent entente drill --dir D --again --link satellite --writes 5 --reads 1 --sample 200

| Quiet | Whole blocks | Latest claims first | |
| --- | --- | --- | --- |
| Picture complete | 245.8 s | 119.9 s | 2.05 times as soon |
| Link bytes | 897.8 MB | 962.4 MB | 7.2% more |
| Merge | 245.8 s | 283.1 s | 15% later; the wire needs 257 s, and the links were not kept full at the end |
| Urgent things, history included | 26.1 s | 130.8 s | the target is 45 s |
| Stores' core-seconds | 692 | 2,320 | |
| Largest store's peak memory | 2,668 MiB | 3,318 MiB | the target is 3,072 |

The links were full until the last seconds before the picture, so there is little left to tune. The run with latest claims passed
the drill's whole check, and the picture's check on 36,334 inputs. The other was stopped before the whole check.

The other runs followed one another on the same cores. All were stopped before the drill's whole check.

| Writes a second, each side | Variant | Picture complete | Merge |
| --- | --- | --- | --- |
| 50 | Latest first | 121.0 s | stopped at the picture |
| 5,000, the standard traffic | Whole blocks | 273.7 s | 273.7 s |
| 5,000 | Latest first | **Not by 150 s**, when the cores had to be given up | |
| 5,000 | Latest first | 131.9 s, 2.08 times as soon | stopped after 386 s, with 113 of 120 million imported |

With that traffic the 14 cores were nearly 90% busy even with whole blocks, and 98% while the history was joined, so the last
row's merge was waiting for processors. In the row before it the links were nearly full for 130 s and then partly idle; whether
the cores or a fault of the prototype held the picture back was not found.

## On starved cores

These shared 12 cores with other work, at load averages of 60 to 210. They show what the design does when processors are
short, and not what it can do. All but the last are a tenth of the storm over one link, and passed the check.

| Link | Variant | Writes a second | Picture | Merge |
| --- | --- | --- | --- | --- |
| `satellite` | Whole blocks | 167 | 84.3 s | 90.0 s |
| `satellite` | Latest first, at the same time as the run above | 167 | 83.3 s | 155.7 s |
| `satellite` | The same again | 167 | 48.3 s | 91.7 s |
| `satellite` | The final code | 167 | 54.0 s | 172.0 s |
| `satellite` | The first code: within a log, urgent lane whole | 5 | 48.7 s | 103.0 s |
| `storm` | The final code | 167 | 16.8 s | 40.7 s, 1.49 times the wire's |
| `open` | The final code, which chose whole blocks | 167 | 13.6 s | 13.6 s |
| `satellite` | The full storm, three links | 5 | stopped after 210 s | |

So a slow link does not mean processors to spare, which the design had assumed. The importer sees only the rate at which blocks
arrive, and splitting lowers that rate when either side is short of cores, which confirms it in its choice.

## What was still unsound

These are from reading the prototype. It has no tests of its own, and never ran under faults.

- Latest claims that turn out not to be in their block are signed by the origin and already counted. They stay until the
  store restarts, so replicas can differ for good. Taking them out means rebuilding the partition on every replica at once,
  whenever a partner chooses to lie.
- A replica that restarts, or misses the claims, is not repaired until the history comes. `picture_as_of` stays true, but
  a reader can see the picture go back by the whole cut.
- The held claims have no bound on their memory, and one store's stalled fetch of claims holds back the history of all.

## What would change the decision

Counting urgent things as complete once their picture is, and a way to take a partner's false claims out again. For a margin
worth that, a workload whose sources repeat themselves far more than the storm's, or a codec that packs latest claims as well as
history: they are a third of the records, but 46% of the bytes. The urgent lane already brings bridges and shelters, with
their history, in the first ninth of the time.
