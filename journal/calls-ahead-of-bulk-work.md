# Keeping single calls ahead of a merge

## The problem

During the full merge, 99% of writes and reads took up to 274 to 447 ms. We timed each stage on a saturated machine. No stage stood out: rounds of time, barriers, appends and syncs all
had a 99th percentile of 90 to 300 ms, and a runnable goroutine waited 17 to 29 ms. A call wakes a dozen threads in turn, and each waits behind threads that are unpacking or judging.
With idle cores a write takes about 7 ms, so the rest is waiting for a processor.

## Options

| Option | Result |
| --- | --- |
| **Mark a thread as `SCHED_BATCH`, with three times its slice, while it holds a core for bulk work** | Chosen. It needs no privilege, and changes nobody's share. |
| That, at niceness 10 ([patch](experiments/nice-bulk-work.patch)) | A shorter tail still, but the merge was longer in two runs of three. Without a privilege a thread cannot get its priority back. |

The first comparison ran at `--scale 0.3` on `fibre`, on 32 virtual cores of which the host withheld about a third, and less as the runs went on. So it shows only a direction.

| In turn, three times | Writes, 99% in ms | Merge, s |
| --- | --- | --- |
| Neither | 1,524, 1,114, 893 | 23.7, 22.4, 19.5 |
| Longer slices | 1,081, 811, 729 | 27.8, 22.4, 19.1 |
| Niceness 10 | 827, 582, 256 | 31.0, 28.4, 18.3 |

The second ran on 32 quiet cores, at `--scale 0.02 --link fibre --writes 5000 --again`, with one build. Such a merge is short, and loads the machine less than the full one.

| In turn, three times | Writes, 99% in ms | Reads | Merge, s |
| --- | --- | --- | --- |
| Without | 89, 92, 75 | 60, 84, 60 | 1.58, 1.60, 1.59 |
| Longer slices | 59, 56, 56 | 44, 41, 45 | 1.60, 1.55, 1.61 |

Straight after the storm, and with profiles being taken, `1d8e3fed` gave 133, 262 and 295 ms for writes, and this build 106, 90 and 125. Reads went from 141, 223 and 266 to 89, 76 and 100.
**The aim was a quarter, and that is about two fifths.**

## Three changes that were not timed alone

- A barrier waits up to 50 ms for an append that its writer is sending anyway. About one read in nine used to fetch and sync records by itself.
- Nine calls of single writes may be in flight to a writer, in place of three. An [earlier trial](single-calls.md#the-tail) found that this helps only together with short slices.
- A readiness probe took the lock of the replicas' states 512 times. Devices probe a store just when it is slow, and that was 7% of saving the field storm.

## What is left

`ensureSaved` still makes a call of its own when records arrive during a read. That was one read in 14 to 30 with cores to spare, and more than half on the saturated machine, with the sharing of imports counted in.

A status judges and counts without a core for bulk work, so its threads are not marked.

With `--kill-store` and `--pause-store` we ran only `--scale 0.01` on one `satellite` link and four cores, under 400 writes a second. The merge took 15.6 s with no fault, 16.4 with the kill, and 17.9 to 20.1 in five runs with the pause.
The writes' 99th percentile was 114 ms with no fault and 102 with the kill. With the pause it was 811, 121, 184, 240 and 135. The 811 was not explained.
The first two paused runs failed their check, since the resumed store answered without a backlog that it had missed. The last three came after that was mended, and passed.
