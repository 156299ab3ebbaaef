# A wrong row clears a closure that has begun

**What.** A list has a road open, and closed from noon, so it is overdue after noon. The next edition's closure is mistyped and skipped, and the road becomes clear.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Beside a wrong row, an import keeps only an end that is still to come. The open row then vouches with no end.

**Fix.** Not mended yet. To keep an end that has passed too has not been tried.

**Test.** `test/open/wrong-row-clears-a-closure-that-has-begun.py`, expected to fail.

**Cost.** None.
