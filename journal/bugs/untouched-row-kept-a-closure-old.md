# A closure that was typed into an old row was set aside

**What.** A row's time was left alone as it turned to closed, and a crew's later open won. It took a file with no time, a cell that had been blank, a corrected list, or a restriction in place of the closure.

**Found by** a model that tested the clients on the real programs.

**Cause.** Only a warning that replaced another value of an earlier, dated list was dated by its list.

**Fix.** All of these are now dated by the list, or by the load if it has no time, [reaching back to the row's time](corrected-cell-softened-a-hazard.md) where that matters. A file with no time cannot lift such a value unless the row's time has moved on. At first that also held back every other row's opening, as a second model found; now only that row is held.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "a closure is typed into a row of a file that has no time", "or into a blank cell", "or into a corrected list" and "a row turns to a restriction".

**Cost.** Such a fact is contested by a report since the row's time that disagrees. To open it again takes a later time in the row, or `--as-of`.
