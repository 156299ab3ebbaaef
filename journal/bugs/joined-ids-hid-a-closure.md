# One carriageway's open hid the other's closure

**What.** A crosswalk gave two ids one name. The open row had the later time, and the closure was never sent.

**Found by** a model that tested the clients on the real programs.

**Cause.** Rows of one thing were taken for one history, whatever their ids.

**Fix.** Of each id's newest row, the most cautious is reported. A list that leaves rows out cannot show both, so its crosswalk is refused if it joins ids.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "two ids of one name give the more cautious"; `TestACrosswalkJoinsNoIDsOfAListThatLeavesRowsOut`.

**Cost.** Such a crosswalk, with `missing = "unchanged"`, must be changed.
