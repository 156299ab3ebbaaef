# A loaded export dropped one sensor's closure

**What.** One agent's first sensor said closed, and its second open. Where the observations were loaded, the fact was open and in no queue.

**Found by** a model acting as a tester.

**Cause.** Each source's last row was weighed, and not each witness's.

**Fix.** The importer reads an observation's `witness`, and weighs each one's last row.

**Test.** In `TestEditsOfExports`, "a closure by another witness of the same source".
