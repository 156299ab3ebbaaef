# The pass's inner loops in assembly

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

## Options

| Option | Outcome |
| --- | --- |
| Build with `GOAMD64=v3` | Not tried. `go install` cannot be made to, and older processors would not start. |
| Vector instructions | Not built. Each number's context and bit position depend on the one before. |
| **Scalar kernels for amd64, with the Go loops kept as their definition** | Chosen. A test damages the unpacked tokens and bits, and wants the same cells from both. |
| Make the records in assembly too | Not built. They hold pointers, whose writes the collector must see. |
| Find a head's tellers by a walk beside the last head's ([the patch](experiments/recent-tellers.patch)) | No gain on real blocks of 10,000 records: at best 250 ns against 252. The last head's strings have left the cache too. |
