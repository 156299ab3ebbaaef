# An independent check of operations

[The audit](audit.md) covers writes, reads, import points and time. This check took the promises that it does not reach, and was made by
someone who wrote none of the product.

## How

Networks of three to six stores were made with `entente found` and run with `entente serve`, each node in its own network namespace on one
machine. So one store, or one site, could be cut off from its peers while clients still reached it, which `entente fault` cannot do. Node folders
were copied once, as to real machines. Scripts used only the commands and HTTP, recorded calls and answers, and checked them against the manual.

Nodes were killed, paused, wiped, cut off or all restarted, mostly under writes, and above all just before and after an operation was
acknowledged. Some faults were drawn at random; others were aimed, after reading the code. The scripts were throwaway, and are not in the repository.

## Findings

The check began at `1eb5fdd`. Random faults found the false alarm in 5, and 8; the rest took aimed ones.

| | What broke | Fixed in |
| --- | --- | --- |
| 1 | `node retire --stolen` asked a store that was behind, and so voided an acknowledged revocation for good, in both networks | `84eb539` |
| 2 | A store that had just returned gave default reads and signed a bundle without a revocation, and served the revoked token | `84eb539`, `2ebc54a` |
| 3 | A site that had missed a `partner pause` sent later reports to the partner | `c3a8831` |
| 4 | A webhook never told of a reopened case, if its sender died on delivering. After the first fix, still so if it was paused while dialling | `429e929`, `7c3aef7` |
| 5 | With one store dead, a drain never ended and a sixth of writes failed, if others had once lost their disks. `verify` also faulted those stores | `2ebc54a` |
| 6 | A cut-off store answered 401 to good tokens of a newer key, and clients stayed with it | `16cd3aa` |
| 7 | The manual's steps for losing every disk failed after a `rotate`, and forgot a pause | `2ebc54a`, in the manual |
| 8 | An import point that came on a drive was forgotten in a crash just after the command | `2ebc54a` |
| 9 | When a member leaves a treaty, its links close before the last signature crosses | In the manual: pass it by file |

What remains:

- A store that is cut off accepts a revoked token, for stale reads and for a moment after it is back.
- A carried import point is lost if the importing store loses its disk at once. The records are not, and the older point is true.
- A store wiped during a move, beside a dead one, stops the network until the dead one is started, on an empty disk if need be. Nothing was lost.

Two checks were themselves wrong, and were replaced. One wanted every store to show carried records at once, where only the import point is
promised. The other expected home-only reports in the counts of the status.

## Rounds after the fixes

| Commit | Runs | Failed: carried point lost with a disk | Failed: revoked token served on return |
| --- | --- | --- | --- |
| `16cd3aa` | 61 | 0 | 0 |
| `327ff3e` | 63 | 2 | 2 |
| `a90abdb` | 63 | 2 | 2 |
| `081b2f0` | 63 | 1 | 1 |

Nothing else failed. Those two checks were left as strict as they were. In each failure of the second kind, the store refused the token within 0.6 s of its return.

The author of the fixes then ran the same scripts, unchanged, on the final code (`75623a5`), with a new seed and a busier machine. Five of 63 runs failed, and no saved report was lost or doubled.

| Runs | Failure | Cause |
| --- | --- | --- |
| 1 | A carried point was lost | As above |
| 2 | A revoked token's write was saved, twice in each run | As above. A write passes no read barrier, and such a report weighs nothing. |
| 1 | Seven of the partner's reports came in during a pause; none went out | By reading: they reached a site that was cut off and had not heard of the pause, and were stored when it returned. |
| 1 | A removed webhook came back, once in 20 tries | The request that set it had got no answer, and sat in a paused store. The store woke and acted before it noticed that the caller had gone. |

None is fixed; the manual states each as a limit. The last needs each change to name the state that it replaces.

The round at `081b2f0` had 1,079 kills, 109 wipes, 71 cuts and 54 pauses, and found each of 97,935 saved reports once. It also checked:

| What | How many |
| --- | --- |
| Changes of map, key, root or treaty, each with a fault | 34, and 26 set cases of a store lost around a move |
| Governance commands, killed at a random moment | 60, of which 9 had finished |
| Whole paged lists, of the API and `/ogc`; exports; catch-ups of the feed | 292; 77; 491 |
| Facts ruled on; bundles verified; races for one code | 273; 173; 194 |
| Archives verified; carried and loaded; restored onto empty disks | 44; 14; 18 |
| Reports through a field agent that was killed 76 times | 4,716, each once and in order |
| Snapshots imported, each after a run that was killed at a random moment | 58, with one report for each changed cell |

## Not checked

- Power cuts: processes were killed, so nothing here shows that a write was synced. Nor full or damaged disks, wrong clocks, or slow links.
- More than some 200,000 records, or more than one machine.
- MQTT, workbooks, outside feeds' bulletins, PROV, tiles, treaty previews, joint rulings and the console.
- A dishonest partner, and doctored bundles or archives.
- A webhook receiver that refuses messages for long, and a follower's cursor across the loss of every disk.
