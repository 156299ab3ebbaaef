# Block format: own columns, sorted by thing

## Problem

Bytes set the merge time on every capped link. One byte an observation is 60 MB each way: 11 s on three `storm` links and 32 s
on three `satellite` links. Decoding comes second, as each of three replicas decodes everything.

## Contest

Code: `journal/experiments/block-format` (`go run ./block-format -workload NAME`). It takes four partitions of one network's
full storm, one block for each lane, on a seed that was not used while writing the format. Every candidate's blocks are decoded and
compared with their input. Stamps come from `storm.Stamper`, which models uploads every five minutes, not from a running network.

- **Sorted columns**: `internal/column`.
- **Arrival-order columns**: the same tokens and entropy coder. A teller is coded against its thing's recent tellers, a stamp
  against the record before, and the clock and sequence number against the teller's last. It got records in true time order,
  which is kinder than real arrival.
- **Parquet** (parquet-go 0.32.1, zstd at the level that ours uses, 4 MiB pages), sorted the same way. Each column gets the best
  of up to four encodings, and numbers the better of two spellings. Measured a file for each block, and as one file for all.
- **Sorted rows under zstd**: no format at all.

Bytes an observation:

| Workload | Sorted columns | Arrival order | Parquet, blocks | Parquet, one file | Rows, zstd |
| --- | --- | --- | --- | --- | --- |
| reference | **6.89** | 7.73 | 12.44 | 11.91 | 16.05 |
| `uuid` | **7.56** | 8.41 | 13.33 | 12.85 | 17.34 |
| `floats` | **9.20** | 9.99 | 14.42 | 13.91 | 19.41 |
| `notes` | **43.78** | 44.03 | 49.91 | 49.28 | 56.63 |
| `loud` | **6.99** | 7.69 | 12.64 | 12.10 | 16.25 |
| `lopsided`, the large side | **6.67** | 7.54 | 12.11 | 11.57 | 15.73 |
| `lopsided`, the small side (32 partitions) | **10.21** | 11.71 | 17.30 | 13.61 | 20.94 |

Nanoseconds a record on the reference, best of three, on a shared EPYC:

| | Sorted columns | Arrival order | Parquet, blocks | Rows, zstd |
| --- | --- | --- | --- | --- |
| Sort | 476 | none | 476 | 476 |
| Encode | 404 | 600 | 1,802 | 436 |
| Decode to records | 92 | 265 | 1,248 | 147 |

Only the winner was tuned for speed. Parquet's time includes parquet-go's row reader and making records, and says nothing of a
columnar engine. Its size here includes names, boots and stamps; a file of integer ids with no stamps is much smaller.

## Choice

Sorted columns: 11% smaller than arrival order, 42% smaller than one Parquet file, and smaller than Parquet on every workload.
Sorting also gives the picture each thing's records in one run, gives the hash tree its leaves, and lets a history read unpack one page.

What it costs:

- The order of arrival is lost. The origin keeps three bytes a record on disk to cut a block again; arrival order would need none.
- A block must be sorted, and a private format needs its own specification, fuzzing and golden files. A throwaway second reader,
  written to `internal/format/column/FORMAT.md` and fed the golden bodies with their entropy coding removed, gave the same records.
- Each block describes each of its sources again. That is 0.4 B a record in a bulk block, but 3.9 of the urgent lane's 9.4 B, and
  with 500,000 sources the whole comes to 8.8 B. A dictionary shared between blocks would remove some of it, but a block could
  then no longer be read alone. It was not tried.

## Decoding speed: the aim was 70 ns, and was missed

| Step, on a bulk block | Bytes | Decode, ns |
| --- | --- | --- |
| One loop that reads each record whole | 6.82 | 151 to 156 |
| Five passes over a page, with inlined reads and fewer unpredictable branches | 6.83 | 105 |
| Huffman in place of FSE where it costs under a quarter of a bit a token (kept) | 6.84 | within noise |
| The same at half a bit (dropped) | 6.91 | within noise |
| `GOAMD64=v3` (dropped) | 6.83 | within noise |

The guess before the second step was 65 to 70 ns. The profile is now flat: entropy decoding 21%, sequence numbers and clocks 19%,
making records 19%, stamps 13%, values 10%, the outline 8%. The same build measured 105 to 140 ns within minutes as the host's
load changed, so smaller gains could not be seen. Going further means simpler predictions, paid for in bytes.
