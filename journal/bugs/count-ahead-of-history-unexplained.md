# A store's count seemed ahead of its history: the check compared two stores

**What.** In simulation seed 51978 at `75623a5`, a store's status counted everything, and its history of one thing then lacked one of the partner's reports.
That was 0.7 s after the store woke from a pause of 12 s. It did not recur in 4 replays, in 400 with added logging, or in 2,600 runs of two scenarios
written to provoke it. The failing run's log was not kept.

**Cause.** A store that cannot answer passes the call to another replica. So the status was another store's, and the history this one's, which takes a
second to repair what it missed. Each answer was true to its own import point.

**How that was shown.** A third scenario, on release 0.1.0, pauses a store 40 times a seed while the partner reports. At each waking it sends twelve
pairs of a status and a history within 40 ms, and logs which store ran each query. The count was ahead of the history in 13 of 120 seeds.
In the three that were replayed with the log, a status that was asked of the woken store had just been answered by another, and the history by itself.
Every history was also checked against its own import point, and none broke it. The original run is gone, so this shows a sufficient cause, with the same timing.

**Why the first two scenarios missed it.** Not known for sure. The window is some tens of milliseconds after a waking, and this one aims at it 480 times a seed.

**Fix, to the check.** It still demands that every store's history has everything. It now first waits until each store's *own* import points are past the last
report, which no passing on can fake, and which it did not demand before. Each history from one store is checked against the import point that it came with.
A failing run saves its whole record.
