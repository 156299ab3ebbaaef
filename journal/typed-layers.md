# A layer for each kind

A feature held one fact, so no layer showed a shelter's name, status and beds together.

## Where the columns come from

| Option | Outcome |
| --- | --- |
| The treaty alone | It needs no scan. But the example ties only `status` to kinds, so a road would have columns for beds and customers, and a kind or attribute that no treaty names would have none. Not built. |
| Counts that the picture keeps up | Exact, but it adds work to judging, where the merge's time goes. Not built. |
| A scan when asked, kept for 20 times as long as it took | Chosen. It takes at most a twentieth of the time, and none while nobody asks. A fact with no column yet is in `other_facts`, and `hazard` and `clear` cover every fact. |

GDAL hands a test of a text column to the parameter of that name, and does not test the answer again. So these parameters take one whole value: a list, as the other layers take, would make
`name = 'Ash School, north'` also find "north". A wrong guess: that GDAL 3.6 hands on tests of real numbers too. It makes those itself.

A page takes two passes over each partition. The first tests and counts from the rows' marks, and the second makes summaries only for the things that may be on the page.

## Figures

Two million things with two facts each, which is the full storm's count, but with one report a fact. Three stores shared three cores of a busy machine. Each was run three times.

| Call | Seconds |
| --- | --- |
| The scan for kinds (once) | 0.26 |
| The first ten of 1.1 million roads, with their count | 0.20 to 0.22 |
| 10,000 roads, 5 MB | 0.58 to 0.64 |
| One road by `thing` | 0.001 to 0.002 |
| Open shelters with no beds | 0.14 to 0.15 |
| `ogrinfo`, opening the layer and finding one road, with the kinds expired | 0.54 to 0.68 |
| `/v1/places`, the nearest 3,000, 200 kB | 0.29 to 0.33 |

The two scans are most of GDAL's time. Only an index would make them much quicker.

On the merged full storm, with six stores on a quiet 32-core machine, GDAL 3.6.2 opened `road` and found one in 0.20, 0.25 and 0.28 s just after three starts.
The medians of three tries were 0.13 to 0.19 s. `experiments/morning/reads.py` times it, and checks that it gets that road alone.
