# A wrong row dropped another road's plan

**What.** With `--skip-bad-rows`, one wrong row anywhere made the import drop each planned closure in silence. So did a plan whose id had other capitals than its open row's.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A plan rides on the value of a thing that has gone, and nothing has gone from a file with a wrong row. Plans were kept by the exact spelling.

**Fix.** Where the feed already has the `gone` value, such a file may bring its end forward, and never puts it off. Plans are kept by the folded id.
A second tester showed that a plan whose own row had lost its id still took the end away from an open row beside it. Such a file now keeps each end that is still to come.

**Test.** `TestAnAllClearFallsDueWhenItsListedClosureBegins` in `internal/tool/fileimport/planned_test.go`.

**Cost.** None.
