# Open: a store's count was ahead of its history

**What.** In simulation seed 51978 at `75623a5`, a store's status counted everything, and its history of one thing then lacked one of the partner's reports.
That was 0.7 s after the store woke from a pause of 12 s.

**It did not recur** in 4 replays, in 400 with added logging, or in 2,600 runs of two scenarios written to provoke it. The failing run's log was not kept.

**Likely cause, not proved.** A store that cannot answer passes the call to another replica, which the check does not allow for. So the status may have been
another store's, and the history this one's, which takes a second to repair what it missed. Neither answer would then be wrong, as each has its own import point.

| For | Against |
| --- | --- |
| A count and its block become visible under one lock, so one store cannot disagree with itself. | The simulation does not check a history against its import point, so a wrong one is not ruled out. |
| A store that had just woken passed its status on in 2 of 1,987 runs. | Neither of those failed. |
| The replays took 1.4 s or more to converge, so at 0.7 s that store should not have had the report. | |

The check was left as it is. Checking the import points of histories in the simulation would settle the next case.
