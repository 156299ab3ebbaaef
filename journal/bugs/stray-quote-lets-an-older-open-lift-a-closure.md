# A stray quote let an older row lift a closure

**What.** With `--skip-bad-rows`, a newest row with an inch mark or an extra comma held back the wrong thing.

**Found by** a model acting as tester, on the real programs.

**Cause.** Its id was read from the previous row's cells, or from shifted ones.

**Fix.** Such a row holds back each thing whose id is anywhere in its text.

**Test.** `TestNoOtherRowEndsAHazardWithoutEvidence` in `internal/tool/fileimport/rivals_test.go`.

**Cost.** A thing whose id equals another cell of that row is held back too. A CSV file's text is copied once more as it is read.
