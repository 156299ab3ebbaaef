# An older crosswalk opened a road of an authority's own list

**What.** With `gone = "open"`, a colleague whose crosswalk lacked a line opened the shared name of a road that every list had closed. An officer who added the line opened the former name.

**Found by** a model that tested the clients on the real programs.

**Cause.** The check for things that a mapping cannot name passed over own feeds, and the loader's own claims.

**Fix.** Own feeds are checked as outside ones are. A loader's former name follows its row for as long as that is more cautious than its going would be.

**Test.** In `TestNoMishapDropsAClosure`, the own feed's "nor does another loader's that lacks the crosswalk". In `TestWhatIsLeftUntouchedOpensNothing`, "a loader's former name for a closed thing is not opened".

**Cost.** A name that a wrong crosswalk gave stays closed while the row is, or until `--replace`. The summary counts it.
