# Large reports broke the memory budget

**What.** Two networks with `--memory 256MiB` each saved 16,000 reports whose notes and values had up to 60 kB, and then merged. The table has the highest peak of any store, in MiB.

| Reports on | During | Before | After |
| --- | --- | --- | --- |
| 2,000 things | The merge | 365, and reads were refused | 243 |
| 2,000 things | `/v1/observations`, 1.1 GB | 1,052 | 239 |
| 12 things | The merge | 516, with the first fix below | 252 |
| 12 things | `/v1/observations` | not measured | 312, and about 70 s |
| 12 things | Evidence for one, with 90 MB of notes | not measured | 720 |

**Cause.** Heap profiles at each new peak showed limits that counted records, or that the budget did not scale.

| Fix | For |
| --- | --- |
| An import's room follows the budget, and a block's payload is given its size at once | 32 MiB from each importer, held four times over at each replica |
| An export's chunks, pages and windows count bytes too | Nine chunks of 2,048 reports |
| Joins, the counter's stages and the picture's piles stop at `column.Bulky` | A partition of large reports was unpacked whole |

Reports of under 1 KiB are joined and counted as before, and an import has all its room from 1 GiB.

**What failed.** Smaller blocks alone gained nothing (536 MiB), since the counter and the picture opened all of them together. A window that sampled a large
record many times spent three quarters of its time comparing equal rows, so a sample now has a weight.

**Left.** Each page of an export decodes its partition again, and keeps alive the text of the blocks that it touches. Evidence is built in memory, and [is now sized first](evidence-exhausts-memory.md).
