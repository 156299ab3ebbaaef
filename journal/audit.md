# An audit from outside

**The problem.** The simulation and the drill were written beside the product, and share its client and its assumptions.
`test/audit` was written by a model that had written none of the product. It had read the requirements and `docs/`, and neither checker.

## Choices

- **True time is exact.** The audit's clock cannot be read while `fault advance` runs, so no moment is in doubt by hours.
- **Labels are tied to true time by polling** `/v1/time` at every store five times a second. The era comes from the token's documented bytes.
- **A fault is held until service has been seen under it.** With faults of a few seconds and a bound of a minute, a system that
  merely waited for each to end would pass.
- **The devices rest for 2 s in 12**, or two stores would seldom be seen with equal holdings.
- **A rollback is never combined with the loss of the peers that remember more.** Nothing could notice it. A wipe is: the
  `strand` fault leaves the newest writes on one dead store, and the other two must not answer.

## What it found

| Finding | How | Outcome |
| --- | --- | --- |
| Equal holdings and policy showed two picture digests | Seeds 2 and 3, once each | [Fixed](bugs/status-of-two-instants.md) |
| A resumed lab looked ready before it was | The contract's tests | [Fixed](bugs/stale-cluster-file.md) |
| A stamp or import point does not say which era its label is of | Writing the checks | Fixed. Each names its era, and since `cfc490b` the audit holds it to that one. |
| No test holds the speed of new reports in a merge, the use of a long link, or the bytes sent again after a gateway dies | Listing each fault's tests | Tests added; [the guarantees](../test/README.md) name them. |

Seeds 1, 4 and 5 passed before the fix. After it, on a busy 32-core AMD EPYC, 90 s each:

| Seed | Networks | Stores in each | Observations | Reads | Broken promises |
| --- | --- | --- | --- | --- | --- |
| 2 | 3 | 3 | 18,873 | 15,755 | 0 |
| 3 | 2 | 3 | 12,141 | 9,830 | 0 |
| 7 | 2 | 5 | 11,837 | 13,102 | 0 |
| 8 | 3 | 3 | 19,144 | 16,458 | 0 |
| 9 | 2 | 3 | 12,214 | 10,011 | 0 |
| 10 | 3 | 3 | 18,430 | 15,347 | 0 |
| 11 | 2 | 7 | 13,344 | 20,772 | 0 |

Each had about a hundred faults. The race showed in two runs of five, so clean runs alone say little about its fix. A test that
forces the interleaving holds it. The first try at such a test, with readers racing a writer, passed without the fix and was thrown away.

Seed 12, on a later build, found five settled facts in the queue, which the audit forbids. The
verdict rule had just gained a cause for that: a replaced report that its device's own clock calls the later, as happens when the audit's
devices jump to 1970. All five showed that cause, and the check was first changed to allow it. But the audit had assumed what any
outside program would, so the product changed instead: `/v1/contested` lists other escalated facts only on request, and the check is strict again.

## The checks can fail

`TestDoctoredRecordsFail` alters a sound record in at least one way for each check. The audit was also run for 25 s against
four builds that each lacked one safeguard, made with the simulation's patches:

| Build | Check that failed | Times |
| --- | --- | --- |
| `no-dedup` | It counts once | 1,218 |
| `no-catch-up` | A read reflects all saved at home | 254 |
| `early-import` | Import points claim only what is held | 46 |
| `no-drift` | Intervals hold the true time | 6 |

## What it does not reach

On one machine: unsynced writes, since a kill leaves the page cache, and cuts inside a network. The rounds on real machines have both.
Full and slow disks are only in those rounds. Nowhere: map changes, governance other than a revocation, rulings and dishonest partners. A run has some hundreds of
thousands of observations, so it says nothing of the ten minutes at full size.

## A second check, on new seeds

Run by a model that had written neither the product nor the audit, three seeds and a drill at a time, on a busy 32-core AMD EPYC.
Odd seeds have two networks and even ones three. Each had 103 to 139 faults. No check was changed, and no seed was run twice.

| Commit | Seeds | Observations | Reads | Result |
| --- | --- | --- | --- | --- |
| `75de001` | 101 | 11,381 | 9,302 | **Failed** 5 checks of intervals |
| `75de001` | 102 to 105 | 61,600 | 52,382 | Passed |
| `75de001` | 106 | 20,058 | 16,205 | **Failed** 16 checks of intervals and 37 of import points |
| `75de001` | `drill --faults` 201, 202 | 47,357 writes recorded | 30,567 | Passed |
| `b64190e` | 107 to 112 | 90,964 | 75,937 | Passed |
| `b64190e` | `drill --faults` 203, 204 | 45,794 writes recorded | 30,198 | Passed |

Both failures came from [one bug](bugs/reading-of-an-era-already-left.md): a store that had just started on a rolled-back disk read an era
that the others had left. In 101 it stamped five reports there; the stamps hold the true time on that era, extrapolated from its last
reading. In 106 it gave that era's labels with the next era's token. No check of loss, counts or order failed. `b64190e` still had the
bug, so its clean seeds only show how seldom it strikes. The fix, `48555ea`, came later and was not part of these runs. It waits up to
0.4 s for the later era, once, so a store that takes longer to enter it can still read the old one.

Tried once by hand on `973d1b2`, with a few records, and as documented: a pause; carrying, with home-only reports left out; revocation;
opposing rulings in a cut; a treaty signed by one side; a root rotated in a cut; a restore onto three empty disks; a damaged backup and an
altered evidence bundle; the field agent offline; a file imported twice; a webhook's retry. Not checked here: unsynced writes, dishonest
partners, stolen keys, the public API over TLS, the console, `/ogc`, MQTT, metrics, upgrades, and the ten minutes at full size.

On `48555ea`, the author of the fix ran the unchanged audit with the two seeds that had failed, and with 107 and 108: 62,134 observations and
50,368 reads, and every check passed, as did `drill --faults` 203. Processes interleave differently in each run, so the better evidence for
the fix is `TestAStoreOnAnOlderDiskDoesNotReadTheEraThatWasLeft`, which fails without it.

## A third check, whose records were lost

The machine that held these records was reset, so this section rests on a short note.

| Commit | Run | Result |
| --- | --- | --- |
| `5d3b9cd` | Real machines, `entente serve` over TLS, 22 faults with power cuts among them | Passed |
| `5d3b9cd` | A second such round | **Failed** 49 checks, by the check's own fault |
| | The same with a build that never syncs, as a control | Failed, as it must |
| | Seeds 301 to 310 and 312 to 315 | Passed |
| `a9773a8` | Seed 311 | **Failed**: [a bug](bugs/import-points-ordered-by-label.md), fixed in `0e3e443` |
| Between `5383335` and `45e5b42` | Unknown | **Two failures** |

The 49 were import points of an era that had lost to a rival before anybody read it. `4025b85` replaced that check, and a
model that had not written the replacement reviewed it. Of the last two failures nothing is known: not the check, the seed, or whether they were on real machines.

## The hunt for those two

Again by a model that had written neither the product nor the audit. Seeds 301 to 343 at `45e5b42`, with the audit unchanged, all
passed, as did `drill --faults` 401 and 402. Real machines, three new faults and a reading of the last fix then found four bugs.
All four were in `45e5b42`, and no check had to be loosened.

| Bug | Found by | Fixed in |
| --- | --- | --- |
| [An import point claimed 40,284 reports that were not held](bugs/import-points-ordered-by-label.md), after a network forgot an era | A scripted outage, at the first try | `5ba3a22` |
| [A history lacked reports that its header claimed](bugs/stream-outran-its-import-point.md), at a store that had just returned | Both rounds on real machines before the fix, seed 350, and one round in namespaces | `26fd9cf` |
| [Two sound stores of three took no write for a minute](bugs/refilled-store-doubted-again.md) | Seed 349 | `b8d7225` |
| [A retry reordered a fact's inputs](bugs/retry-in-a-younger-era.md) | Seed 352 | `dd0d298` |

**Which were the lost two cannot be established.** The second bug is the likeliest: it failed two real rounds out of two, and needs only a
restart. All three seeds that failed had the new faults, which make more eras and outages. A fifth bug, rarer than these runs could show, is not ruled out.

The audit gained:

- **`flicker`**, two to four outages of a whole network in a row, with its clocks set anew; **`forget`**, an era known only to a dead
  store; and **`silence`**, a one-way cut. So a seed from `d3d9dcf` on draws other faults than it did before. Ten `forget`s in one run
  missed the first bug, which shows best with a backlog on a slow link.
- **Import points must move.** One that stood still claimed nothing, and so passed. Now each must pass the end of the load, and never
  lag a minute of healthy links. The first bug failed the former. Only a doctored record has failed the latter.

The real rounds had three networks of 3, 4 and 3 stores and four gateways, each on a one-core virtual machine, as `docs/deployment.md` sets them up.

| Commit | Faults | Observations | Reads | Result |
| --- | --- | --- | --- | --- |
| `45e5b42` | 28: power cuts of one machine, a network or all; cuts inside networks, one way and both; pauses; clock steps | 736,455 | 54,725 | **Failed** 11 checks of import points |
| `5ba3a22` | None could be injected, so it was stopped unjudged | | | |
| `5ba3a22` | 26: the same without pauses, and with clock steps of up to 40 minutes in each outage | 783,596 | 56,271 | **Failed** 1 check of import points |
| `b8d7225` | 14: power cuts, three lost disks, a full disk and a crawling one for 85 s or more, a pause, long cuts | 723,803 | 48,465 | Passed |

On one busy 32-core AMD EPYC, with 3 to 7 stores in a network. A round in namespaces is three served networks over TLS for 180 s, with kills,
wipes, pauses and cuts inside networks. The scripts for those and for real machines are not in the repository.

| Commits | Seeds | Rounds in namespaces | `drill --faults` | Result |
| --- | --- | --- | --- | --- |
| `45e5b42` | 43 | 2 | 2 | Passed |
| `5ba3a22` | 28 | 4 | | **Failed**: the three seeds and one round above |
| `b8d7225` to `081b2f0` | 147, with those three again | 20 | 7 | Passed |

## The last round, at `75623a5`

| Run | Faults | Observations | Reads | Result |
| --- | --- | --- | --- | --- |
| Seeds 801 to 817 and 821 to 823 | 2,032 | 3,731,681 | 304,824 | Passed |
| Two rounds in namespaces | 78 | 756,286 | 62,511 | Passed |
| `drill --faults` 414 to 416 | | | | Passed |
| Real machines: power cuts, three lost disks, a full and a crawling one, cuts, a relay, a pause, clock steps | 19 | 729,311 | 50,069 | Passed |
| Real machines: a machine replaced, then power cuts in quick succession, cuts and pauses | 18 | 532,915 | 40,809 | **Failed** 143 checks of stamps and 113 of import points |
| The same without the replacement, after the change below | 17 | 286,037 | 24,929 | Passed |

These had 3, 5 and 3 stores and five gateways, on one-core virtual machines. One more such round, at `081b2f0` with 30 faults, passed.

**The failure was the audit's.** A power cut swallowed the call for the time at all three stores of one network. Each poller waited out its 15 s,
so three eras that the stores' logs show were never read, and labels on them could not be placed. Every failure was of that kind. Judged apart, the 184
stamps of those eras fit one clock for each, and the 22 statuses with a point in them held all that they claimed by those clocks. That is weaker
than a reading. The poller no longer waits for a call. The checks are unchanged, and the last row and seeds 821 to 823 used the new poller.

The change to the poller (`07f69d7`) was read by a model that had not written it. The record bears it out: no reading of that network from 168.4 to 184.0 s, and three eras
that answers name and no reading does. The change only adds readings. The same flaw is another candidate for the two failures whose records were lost.
