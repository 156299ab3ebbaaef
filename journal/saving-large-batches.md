# Saving a storm of large batches

## The problem

Deciding reports at their writer halved the saving of a small storm, and left the full one at 316 s and 62 µs a report. The aims were 170 s and 25 µs.
A storm at `--scale 0.02` has batches of 17, and ends before a log is joined twice, so its profile showed other things than the full one's.
`--scale 0.35 --step 4h` has batches of about 600, and costs the same 61 µs.

The floor is about 4 µs over three replicas, if each record is parsed, packed and judged once.

## What each change gained

One run each of `entente drill --scale 0.35 --step 4h --seed 511` on 32 quiet cores. The processor time runs until all is packed and judged.
The first two were profiled. The first three rows are builds up to half an hour apart, so they also differ by other work on the picture and on unpacking. The last two do not.

| | Saved, s | Then packed, s | µs a report | Peak, MiB |
| --- | --- | --- | --- | --- |
| Before | 108.6 | 17.6 | 61.3 | |
| The index of spellings reads its new pointers | 80.8 | 13.5 | 48.3 | 1,612 |
| No judging in a rush, and larger drafts | 62.9 | 16.3 | 42.1 | 1,665 |
| Drafts are joined at 64 times their size, not 10 | 46.6 | 19.7 | 33.1 | 1,518 |

**Spellings.** A partition's index counted as stale whenever its private lane had grown, and a checkpoint adds to that lane in every partition. Whole uploads then went
to a replica to be landed, which pulled the picture up to date a few records at a time, and looked up every key. The store now reads the new private records itself, or gives up after 100 ms.
Alone, at 0.05 on five busy cores: 26.3 to 22.4 µs.

**Judging.** Settling took about six times what judging the finished storm once does. The rule that paced it counts claims, and much of the cost is for each fact.
Above 20,000 appended records a second, we had a store only keep its runs few. Alone, at 0.06, that took 20.3 µs to 18.2.
**It was taken out again** ([the patch](experiments/no-judging-in-a-rush.patch)), so the table's last two rows are better than what ships. A list or status must first judge what is due.
After two minutes of uploads of new things under `--memory 340MiB`, no status was answered in the next 30 s. Without the change 12 were, as before all this work. That is one run each, side by side on seven cores each.
Officers need their lists most in just such a rush, and a tenth of the saving does not pay for them.

**Larger drafts.** The busiest logs had over 4,096 records in each flush, which were packed and then joined. The bound is now eight times that. Alone, the gain was within the noise of the busy machine.

**Joins.** Joins and flushes share one loop, so each wave of joins let the tail fill and braked the writers: the rate fell from 800,000 to 70,000 a second. And the join at leisure packed it all again.
While flushes are forced by a full tail, a log now waits for 64 times its largest piece, or for a full block. There are two prices. Drafts take three times the disk until the rush ends, so this needs 16 GiB free.
And a link that returns in such a rush finds more to pack before it is sent. That case was not timed.
The field workload at 0.05 under `--memory 1GiB` gained nothing from it: 30.3 µs before and 32.3 after, in one run each on five busy cores, with most stages slower alike. It was not run larger.

## Not done

| Option | Why not |
| --- | --- |
| One replica packs, and the others take its blocks | Joins are a fifth of the cost. But a replica that drops its own copy for another's bytes must check them, which takes unpacking, merging and hashing: about half of a join. Their flushes also end at different positions. |
| Give the picture no uploads as they are appended | It was 7% while the landing of keys kept emptying the picture's table, and 2% afterwards. |
| Carry each record's id from its writer | It is hashed two to four times, for 2 to 4% in all. |

## Wrong guesses

- That the cost grew with the size of the storm, or with the number of sources. On five cores it was 21 to 23 µs at 0.05 and at 0.2, with 200 sources or 4,000.
  On 32 busy cores nearly every function takes twice as long. Shared cores and memory are the likely cause, and a fifth of the time was the kernel's. That was not traced.
- That the field workload has a cost of its own. At 0.025 with batches of about 600 it took 29 µs on five cores, and no stage stood out. Its checks for retries were 5%.

## A second round: less garbage

A store allocated about 1.9 kB for each record that it saved, by our count of the code. Most was slices of records that only passed through a flush, a join or a pull.
The runs were at `--scale 0.05 --step 12h`, one profile each, on four cores whose speed varied too much for the totals to mean anything: they were 32, 36 and 38 µs a report, in the order of the changes.
So the table has only the stages that each change is in, and **no gain in the whole was shown**.

| Change | Core-seconds, of about 180 |
| --- | --- |
| Such records lie in lent room, which no collection keeps | The collector's marking: 10.3 to 6.3 |
| The picture is not offered a batch of 256 or more | Offering: 7.8 to under 2.5. But tending's pulls went from 10.9 to 17.5, in a run that was a quarter slower throughout. |
| Stored blocks and appends are decoded without a copy | Not timed. Those copies were a twelfth of the bytes allocated. |
| A search of a draft passes over other things' rows, and looks up none of their tellers | Not timed. Unpacking drafts for retries was 11 of 239 on the field workload. |

**A wrong guess: that records which the picture is not offered cost the same however they lie.** Small batches were still offered, between the large ones. Each gap was then pulled by itself, and its whole
block unpacked again, which took pulling from 14 core-seconds to 47. The picture now declines a home span that would leave a gap.

**A fence now takes in the tail.** When a link is lost, the partner holds some records that are not packed yet. They were joined to the cut's records, and each of the partner's replicas then unpacked
that large block a second time, for its seams. That was a tenth of a field merge at 0.03. The store now packs its tail first. The gain was not timed.

Drafts keep their seals, which cost 2%, since checks for stolen keys and for lost data read them.
