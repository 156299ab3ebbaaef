# Making the simulation replay, and making it bite

## The problem

A failure must print the seed that replays it. `testing/synctest` gives simulated time, but Go still chooses at random among ready
`select` cases, simultaneous timers and map orders, and real time decides when a goroutine is preempted.

## Options

| Option | Result |
| --- | --- |
| Write the servers as single-threaded state machines | Not tried. It would have shaped every package, for the sake of the tests. |
| Seed only the story | What plain `go test` does. The faults repeat, but the interleaving does not. |
| Patch the runtime through `-overlay`; one thread, no collector, a process for each seed | Chosen. Repeated runs of a seed gave identical debug logs. |

The cost is a dozen or so text patches that a new Go release may break, loudly, and about a fifth of the CPU time in page faults, since
no memory is reused. A profile of seven seeds was flat: nothing in the harness was worth tuning.

## The first run passed, which proved nothing

So the same overlay removes safeguards from the product; see the table in [internal/testkit/sim/README.md](../internal/testkit/sim/README.md). The missing sync was
noticed by only 3 seeds of 24. Faults at random times seldom fall in a window of milliseconds, so some now wait for a sync to begin or for
"saved" to be heard. With that and the changes below, 14 of 40 notice it.

Two blind spots were closed by the overlay too. Stories of a thousand reports never reached large blocks, joins or collection, so half
the seeds shrink those thresholds. And nothing could happen between two locks, so half the seeds stall goroutines there. No bug so far is known to need either.

## What it found

- [An answer without a new member's import point](bugs/joiner-without-import-point.md), by three routes.
- [Restarts beside a broken clock](bugs/restart-beside-a-broken-clock.md), which misordered reports across networks.
- [A member that joined an era late](bugs/late-join-beside-a-broken-clock.md), which did the same.
- [A gateway that outlived every store that it knew](bugs/gateway-outlived-its-stores.md), and never linked again.

## Where the checker was wrong

- An import point is a label, and does not name its era. The first checker guessed the era from the clock readings nearby, and after a
  jump of hours it blamed the wrong one. It now follows when each era is in use.
- It demanded that every provable gap be true to 1%, even with a broken clock. That was taken for more than the design can give, and the check was
  loosened for such seeds by 0.5 s and drift. This was a mistake: the failures were two real bugs, the [restarts](bugs/restart-beside-a-broken-clock.md)
  and [a faulty median](bugs/faulty-clock-as-median.md). A later review removed the allowance, and cut the 1% to the 200 ppm that a healthy clock may drift.
  `TestJumpsBesideABrokenClockKeepGapsTrue` passes 24 seeds of 24 under that check, and fails seeds 1 to 7 with the median's fix taken out.

## Runs

| Seeds | Code | Failed |
| --- | --- | --- |
| 1–800, 1001–1300, 2001–4000 | Early, before stalls | 16: the first two bugs above, and the checker's two mistakes |
| 1–3700 | With those mended | 2: the late join |
| 10001–10900 | With that mended | 1: the third route to a missing import point |
| 20001–20300 | With that mended | 0 |
| 30001–30160 | With gaps held to 200 ppm | 1: the gateway that knew no store |
| 30041–30140 | With that mended | 0 |

None lost or doubled a saved report, or gave two verdicts for equal inputs. Only the one with that gateway failed to converge.
