# A merge after a carried file left out a lifted closure

**What.** A file brought a closure during a cut, and the link later brought its end. Neither was in any list of changes.

**Found by** a model that tested the released program.

**Cause.** The file marked the cut's merge as linked, but a merge could end only with the link up. Its changes then compared the start of the cut with the end of everything.

**Fix.** A merge ends once every partition has reached the point that the file gave, or that at which a relay has stood for a minute. The next begins there.

**Test.** `TestADriveIsAMergeOfItsOwn`.

**Cost.** No format changed, and nothing is refused that was answered. Its speed was not measured.
