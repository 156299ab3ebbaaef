# The Go client did not renumber a reused slice

**What.** A loop that filled one slice again sent all its reports under one number, so some were lost.

**Found by** a model acting as tester, on the real programs.

**Cause.** `Observe` wrote the number and time into its caller's slice, and then took them for the caller's own.

**Fix.** It numbers copies, which share no memory with the originals.

**Test.** `TestASliceThatIsFilledAgainMakesNewReports` in `client`.

**Cost.** A program that read `Seq` back from its slice must take it from the entries that `Flush` shows it.
