# The pass's inner loops in assembly

These were built and measured, and **are not shipped**. [The patch](experiments/kernels.patch) has them, with their tests.
They take a sixth off the pass, which is about 5% of a merge's processor time. For that they state five loops twice, redo a library's hash, and parse a partner's bytes with no memory safety.

## The problem

[The last attempt](import-pass.md) found no peak in the pass's profile, and gained 2 to 4%. A profile by time hid what a count of instructions shows: the decoder's loops took about 240 instructions a record each,
for work that needs about 100. Go keeps a reader's position in memory, spills round each inlined call, and shifts only by one register. Without `GOAMD64=v3` it also finds a number's length with an instruction that AMD's processors run slowly.
In a merge both threads of every core are busy, so instructions count for more than latency.

## The roofline

The seal covers the packed bytes, but the holdings digest covers every field of every record. So no column can be skipped, and each replica must decode and hash all of them.
A record has about six coded numbers and two divisions, which is about 300 instructions. Entropy codes take 140, the hash 100, and the run about 300 for the claims that survive. The floor under this format is thus near 850.

## What each change gained

These are instructions a record under `valgrind --tool=cachegrind`, for one replica's pass over one partition of the full storm.

| Step | Before | After |
| --- | --- | --- |
| Numbers and clocks | 239 | 121 |
| Stamps | 243 | 124 |
| Values | 99 | 53 |
| Casts and runs | 162 | 75 |
| Spelling and hashing | 337 | 159 |
| Making records, with the rare cases in a second loop | 121 | 119 |
| **The whole pass** | **2,147** | **1,626** |

The one change in plain Go, to making records, gained nothing and went with the rest.

## Options

| Option | Outcome |
| --- | --- |
| Build with `GOAMD64=v3` | Not tried. `go install` cannot be made to, and older processors would not start. |
| Vector instructions | Not built. Each number's context and bit position depend on the one before. |
| Scalar kernels for amd64, with the Go loops kept as their definition | Built. A test damages the unpacked tokens and bits, and wants the same cells from both. |
| Make the records in assembly too | Not built. They hold pointers, whose writes the collector must see. |
| Find a head's tellers by a walk beside the last head's ([the patch](experiments/recent-tellers.patch)) | No gain on real blocks of 10,000 records: at best 250 ns against 252. The last head's strings have left the cache too. |

## In a merge

The kernels alone, in turn with their parent, on 32 threads of an AMD EPYC. Every check passed. The host held up the first run.

    entente drill --scale 0.4 --seed 2713 --step 2h --dir D --link open --writes 5 --reads 1
    entente drill --scale 0.4 --seed 2713 --dir D --again --link fibre --profile

| | Merge, s | Stores' core-seconds | The pass | Numbers, clocks and stamps | Hashing |
| --- | --- | --- | --- | --- | --- |
| Before | 12.2, 10.1, 9.1 | 280, 242, 218 | 62, 57, 53 | 11.4, 11.3, 9.9 | 8.2, 7.4, 7.0 |
| After | 10.1, 9.2, 8.7 | 238, 221, 212 | 48, 45, 45 | 5.0, 4.8, 5.2 | 5.2, 4.4, 4.2 |

The pass is about a sixth cheaper. Each pair's merge was shorter, but the medians lie within each other's range. **It still takes 1.8 to 2.1 times the wire's 4.8 s, against an aim of 1.25.**
Of the 45 core-seconds that are left, building the run takes 16, entropy codes 5.5, the blocks' heads 5.5 and making records 4. Judging takes 65.

Each process was sampled twice a second. The wire is full from a quarter of a second after link-up until nearly its last byte, at 5 to 6 s. The stores have buffered the rest, and work on for 3.5 to 4 s.
Throughout, the stores take 24 to 27 threads, the gateways up to 1.6, the drill's traffic 2.2 and its link 0.8. So nothing waits but for a processor, and no change of schedule can help.
