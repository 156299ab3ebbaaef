# Retries after a change of writer

## The problem

Saving the full field storm with linked ids cost 217 µs a report, where a seventh of the field storm cost 70.

`entente drill --scale 0.03125 --partitions 8 --workload field --step 160m` showed the same turn. It saved 40,000 to 50,000 reports a second until about two fifths were in, and then about 5,000. Looking for retries' first copies was a third of the stores' whole profile by then, and two thirds of that was unpacking pages of blocks.

## A wrong guess

The writer's [table of recent records](retries.md) holds 700,000, so we took it to have overflowed. Counters showed otherwise. Until some writer was passed over for being slow, no look-up missed the table. Afterwards a store that had taken over missed on 12,097 of 37,342, since the first copies lay in another life's logs.
Each miss unpacks a page, which takes up to 2 ms. That makes the new writer slow, so it is passed over in turn. With one store a side, which has nobody to hand over to, the whole storm took 38 µs a report.

It is inferred, and not shown, that the full storm met the same. There the table can overflow too, and the remedy covers both.

## Options

| Option | Why not, or why |
| --- | --- |
| Every replica keeps the table, for all writers | It takes three times the memory for the same reach, and lacks what repair has copied. Reasoned. |
| Ask the picture for the stamp | It has dropped superseded claims, and asking makes it take in every new write. Reasoned. |
| An index on disk | It would add about half to the logs. Reasoned before. |
| **An index in memory, of each block that is searched often** | Chosen. Retries come for the last few blocks of each partition. |

An index costs about three unpackings of its block, so it is made once searches have cost that much. Its key is a seeded hash of the whole id, so that it finds exactly what the search would.

## Gain, and what is left

Both runs were on a machine with four to six times as many busy threads as cores, so only the shares mean much.

| Share of the stores' profile | Before, until 54% was saved | After, the whole storm |
| --- | --- | --- |
| Searching the logs for first copies | 28% | 10% |
| Of that, unpacking | 22% | 3% |

That run still slowed in its middle, beside other work, and took 148 µs a report. A storm in three partitions took 306, at twenty threads a core. So **the cure is not shown**.
What is left of the search goes through the tail, which has 32 times as many records of each partition there as in the full storm. A row that is referred back for review also has the picture take in every new write first, which was 3%.
