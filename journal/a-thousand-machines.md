# Five hundred machines, of a thousand

## Questions

One machine of 32 cores gives each of 512 stores a sixteenth of a core, and [no merge ended there](many-stores.md#the-rehearsal). It leaves these questions.

For a tenth of the machines, with 32 stores a side and each store's load as in the large runs:

1. What does a store with a whole core, and real packets, spend it on in a merge? Which stores are last, and why?
2. Do uploads in two hops keep their rate to the end of a storm?
3. How long do the drill's own steps take? The large run must be planned from them.

That run passed, but cannot show what is particular to 256 stores. The fewest machines that hold them and their field nodes are 597, with one storm:

4. Does a merge among 256 end, and what does it wait for? Each store then calls 255 others over connections, and tunnels, that are not yet open.

No more than 500 machines could be had. So that question goes to 299, with 128 stores a side and half a storm.

Only then, for 999 machines, [the five questions](many-stores.md#questions-for-many-machines) about 256 stores.

After ten storms had failed to merge, [one store's share on one machine](the-busiest-store.md) showed why, and the causes were mended. That leaves two questions, which need the same 499 machines, since the field nodes alone take 90 and the fault did not show among 32 stores a side:

5. Do ten storms now merge within the promise, with the whole check passing, and what do the last stores wait for?
6. With a cap on how many writers a store passes over, how many stores say that they are slow, and do uploads keep their rate?

That run's last store did some work twice, and leases have since been passed down a tree, which only one machine has run. One storm on the same machines is the only run that compares with the 14.6 s below:

7. Does one storm now merge in 12 s, and does any call fail for want of a lease?

## Method

The machines were virtual, with one core and 4 GiB. Their packets go through tunnels on that core, which took 13 to 25% of it in a merge, and the host took up to 30% more from some.
Their processors differ by up to a factor of two. The conductor had two or four cores. After the first run the gateways that dial had two, since the drill's relay runs there too.

`experiments/many-machines` has a sampler of each machine's load, a watch for stalls, and a summary of both. Every run had `--profile`, which costs a little. Each figure is of one run.

    entente drill --hosts … --scale S --sources N --stores N --gateways N --step 36h --link fibre --writes N --pause-every 10s --drop-every 30s --profile

The drill used to ask each store for its import points every 50 ms and 1 ms for each node, which would add up to 0.6 s to a merge among 512. The pace now follows the stores that are still awaited.
It was changed before the first run, so its gain was not measured. The final round of views, with a new connection to each store, took 0.8 s of the 10.4 below, and counts.

## The smaller runs

All were of `c73cc35c` and that change, and passed the whole check.

| Machines | A side: stores, gateways, field nodes, writes a second | Observations | Uploads | Merge; half the stores | Writes, reads, 99% | Stores' core-seconds | Crossed twice |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 109 | 32, 2, 50,000, 625 | 12 million | 31 s | 9.0 s; 7.2 s | 381, 231 ms | 169 | 21 |
| 109 | The same | 120 million | 206 s | 66.7 s; 27.2 s | 1,901, 1,524 ms | 1,553 | 10,107 |
| 299 | 128, 6, 250,000, 2,500 | 60 million | 37 s | 10.4 s; 6.9 s | 434, 199 ms | 716 | 265 |

Four times the stores merged five times the storm in nearly the same time. The median store's machine was only 40 to 51% busy, so a merge is mostly waits.

## The large runs

They had 499 machines, and on each side 192 stores, 12 gateways, 45 swarms with 500,000 field nodes, and 5,000 writes a second. Neither 999 machines nor 256 stores were run.

| Commit | Observations | Uploads | Merge; half the stores | Writes, reads, 99% | Stores' core-seconds | Check |
| --- | --- | --- | --- | --- | --- | --- |
| `c155a5a8` | 120 million | 54 s | 14.6 s; 6.5 s | 803, 332 ms | 1,690 | Passed; 1,183 crossed twice |
| `c155a5a8` | 1,200 million | **Stalled at 80%** | | | | |
| `b1c29a27` and the four fixes below | 1,200 million | 489 s | **Not ended after 600 s;** 61 s | | | Not run |
| `ad33e254` and [the busiest store's fixes](the-busiest-store.md) | 1,200 million | 292 s | 215 s; 44.6 s | 1,065, 893 ms | 23,486 | Passed; 512,424 crossed twice |
| `eb204236` and [two more](#after-the-fixes) | 120 million | 51 s | **21.8 s;** 6.6 s | 746, 307 ms | 2,178 | Passed; 1,528 crossed twice |

The aims, on 999 machines, were 12 s and 250 ms for one storm, and 120 s for ten. The links need 3.3 s and 33 s.

## One gateway took every watch

Among 128 stores, nine in ten had heard nothing of the backlog 2 s after link-up. The six links came up within 114 ms, and every store opened its watches through the first.
That gateway's machine dialled 950 times in a second while the others idled, and it carried all new reports from then on.

A store among many now waits for the other links, up to 5 ms for each store and at most a second. On one machine with 32 stores, the six gateways' processor time went from 650 ms and five times about 125, to between 200 and 240 each.
The urgent records were in by 5.4 s on 299 machines without it, and by 2.2 s on 499 with it. Other changes went in between, and it was not timed alone on real machines.

## Why uploads stalled

The rate sank from 4 million a second to 200,000 over six minutes, and the drill stopped when one device had been refused for five. By then about 15 stores of each 192 were busy, and the rest nearly idle.
Two busy stores had parsed eight times as many requests as two others, and saved less.

| Cause | Evidence | Fix |
| --- | --- | --- |
| **Nearly every store was passed over.** A store counted as slow once three peers said so, which is a quarter of its row. It then refused to forward, so its column called the writers directly, and each of those had more peers to say so. Two hops became all to all | On 321 machines, 139 of 256 stores said that they were slow after 18 s, and 234 after 98 s | It takes a quarter of as many as the store itself calls |
| **Devices stayed with the truly slow stores.** A client that doubts over half the stores ignores its doubts, and a refusal never moved it | The swarms dialled almost nothing after the first minute | After three refusals of an upload in a row, it chooses afresh |
| **The lease relays were hurried for good.** A late relay is asked urgently, all three then polled ten times as often, and so they stayed late | All six had almost no idle time from the start, and sent 14,000 packets a second against 8,000 | Polls are at least 4 ms apart for each store |
| **The busiest fact was read whole for every 4,096 reports on it,** to see whether a source had its share. That is quadratic | 18 and 19% of two stores that were never idle | A replica remembers how many records cannot change the answer |

Before paying for another large run, two smaller ones asked whether these were the causes. Each ran `7005926e` and then the four fixes, on the same machines. The fixes were not measured apart.

| Machines | Question | Before | After |
| --- | --- | --- | --- |
| 89; 32 stores, 36 million | Are three slow stores a side enough? Each shared its core with two busy loops | No stall: done 96 s from the start | 88 s |
| 321; 128 stores, 300 million | How many stores are passed over? | 127 s of uploads, the last 3% in 30 s; up to 234 | 73 s, with no such tail; up to 142 |

Release 0.1.0 stalled with 7% left, which is about the share of stores that were stuck here. Its clients did not move either. That is a likeness, and no proof.

The fixes are enough to finish, and do not end the first cause. In the next tenfold run up to 335 of 384 stores still said that they were slow, and the last 4% took 190 s.
A writer stays passed over until it is as quick as the median one, which by then is the median of the quickest.

So one of 32 stores or more now passes over at most an eighth of the writers that it calls, or two. A writer that is twice as slow takes the place of the least slow.
In two looks at the run after that, 83 and 66 stores said that they were slow. Uploads took 292 s, though saving had also become cheaper meanwhile. **The last 1% still took 90 s,** and why was not found.
A second forwarder of the same row, in place of calling its writers directly, was not tried.

## Why ten storms did not merge

**This broke the promise of ten minutes.** Release 0.1.0 [merged as many in 364 s](scale.md#the-ceiling-on-release-010) among 100 stores, on other machines.

| Seconds from link-up | 30 | 61 | 121 | 283 | 602 |
| --- | --- | --- | --- | --- | --- |
| Millions imported | 789 | 1,062 | 1,169 | | 1,196 |
| Stores that had yet to finish, of 384 | 384 | 158 | 28 | 3 | 3 |

The links were nearly full for 30 s. From 15 s some stores asked for summaries. The picture was claimed at 162 s, and no round of views ever confirmed it.
At the end one importer still lacked 6.4 million records, and had taken in only 1.5 million since the fifteenth second. Its core was never idle. Its own processor profile was lost, since it was stopped before it had written it.

| Seen | Where |
| --- | --- |
| 615 reads were waiting for judgements of facts, and 100 goroutines to look at a summary. 24 passes of fetched blocks were waiting for the one core that bulk work has | That importer's goroutines, at 465 s |
| Judging took 41% and 50%, about half of it for reads of one fact. Collecting garbage took 12% | One of its fellow replicas; another late store |
| Encoding what it sent to other stores took 15% | That fellow replica |
| Live data reached 2.3 GiB of 3.1, and imports stopped for 8 s. It gave up on live gateways again and again, which breaks their fetches | That importer's log |

From that we guessed that judging the busiest facts again and again left the import no time. [The true causes](the-busiest-store.md) were found on one machine, and the summary was the largest.
The run on 109 machines points the same way. There the network that took no summary had imported in 27 s. The other had its picture at 45 s, and its history at 63.

One storm's merge waits for the same stores. Half were done in 6.5 s, and the last in 12.3, with a quarter of their time spent on reads of one fact. The final views took 2.3 s more.

## After the fixes

Ten storms merged in 215 s, which keeps the promise and **misses the aim of 120**. No store took a summary, and no call failed. The links were full for 30 s.

| Seconds from link-up | 30 | 61 | 111 | 205 |
| --- | --- | --- | --- | --- |
| Millions imported | 865 | 1,186 | 1,198 | all |
| Stores that had yet to finish, of 384 | 384 | 21 | 3 | 0 |

The busiest partition's importers had finished by 96 s. The last three waited for one importer with an ordinary backlog, whose machine was never idle and gave it half a core.
Of its 107 core-seconds, passes took 18, judging 10 and reads 16. Tending the partitions that had finished took 8. Repair took 6.5, in fetching blocks that were already waiting for its core.

The last run had a fix for each of those two: no partition is tended while a block waits, and a replica claims the blocks of a pass that it has been sent. Neither was timed alone.

That run's merge took **21.8 s, against 14.6 before,** though half the stores were done as soon. Among the last was the busiest partition's importer, which had half a core, and gave 31% of its time to reads.
The machines were not the same ones, and one network had begun a second era as it started, which left 4.8 million stamps with no lower bound. One run cannot tell those from a change in the code. No call failed.

## Wrong guesses

- That a few slow stores would be enough to stall uploads. Passing them over works, until most stores are passed over too.
- That a tenth of the machines, with each store's load, would show the large run's faults. Among 32 stores, all to all is still cheap.
- That first packets, which these tunnels delay, would be taken for silence. No call failed, though the storm had by then opened nearly every connection.
- That a relay's idle calls were its problem. They still grow with the network, but among 128 they took 2 to 5% of a relay's processor time in a merge.
