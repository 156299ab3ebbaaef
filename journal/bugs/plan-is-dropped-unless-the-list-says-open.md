# A plan is dropped unless the list says open

**What.** A road that a list first has as a planned closure stays clear on a crew's earlier "open" when that closure begins. So does one of which the list's last word is a blank or a closure.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A plan is carried as the end of the feed's harmless value, and here the feed has none.

**Fix.** Not mended. To report `gone` for such a row would be an all-clear that nobody has seen. The rule could read an end on a withdrawal, and the import send one for each such plan, but that was not built.

**Test.** `test/open/plan-is-dropped-unless-the-list-says-open.py`, expected to fail.

**Cost.** None.
