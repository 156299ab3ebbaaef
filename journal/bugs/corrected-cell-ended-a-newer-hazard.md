# A corrected cell ended a crew's newer hazard

**What.** Monday's row had 40 beds, and a crew later found none. A list corrected the cell to 30, still dated Monday, and the fact was settled at 30.

**Found by** a model acting as a tester.

**Cause.** [The fix for a row that turns to closed](changed-row-kept-its-age.md) dated by its list any value that was more cautious than the feed's last, even one that was no warning.

**Fix.** Only a warning is dated by its list.

**Test.** In `TestNoMishapDropsAClosure`, "a corrected cell that is no warning ends no newer hazard".

**Cost.** A lower number or a restriction whose row's time is left alone keeps that time, and loses to what was seen after it.
