# One signature for a bundle of new reports

## The problem

At 500 new reports a second, spread over 256 partitions and two lanes, nearly every report was a block of its own, with a signature of 64 bytes.
On real machines they took about 85 bytes each, which was 40% of a `thin` link, and the summary behind them missed its time.

## Options

| Option | Bytes a report, at 500 a second | Cost |
| --- | --- | --- |
| A seal for each block | 85 | |
| Hold reports for 2.5 s while a summary crosses, so that more share a block | Not timed. By arithmetic about 45 | 2 s of delay, on the link where a closure matters most. It was built, and is now deleted |
| Let the watch's HMAC vouch for them, and fetch seals later | Not built | A report could not be relayed or shown as evidence until then, and a cut would leave it so |
| One signature over the list of a bundle's blocks | Not built | Each block would have to keep that whole list |
| **One signature over a Merkle tree of the blocks' checkpoints** | **31.5**, in `TestAStreamOfNewReportsCrossesInFewBytes` | About 250 bytes for each small block on the importer's disk, until blocks are joined |

An earlier entry had ruled out a shared seal, because a block could then not stand alone. That was wrong: the receiver has every block of the bundle,
so it can work out each one's audit path, and no path has to cross.

A relay does pass paths on. They repeat one another, so a fetched bundle is now deflated, which also removes the repeated names from its spans.

## What went wrong

- The first test gave a seal a count of 2^63 - 1 blocks, and never ended: `tlog` loops for ever on any count over 2^62. A receipt's count of leaves had the
  same hole, which an origin could have used to hang whoever checked its evidence. Both counts are now bounded.
- One zstd encoder for the process does not work under `synctest`, since its channel belongs to the first bubble. Bundles use `compress/flate`.

Each block's signature is still verified by itself, which takes 2.5% of a core at 500 blocks a second. A cache was not worth having.
