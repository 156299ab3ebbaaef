# A list that skipped an edition ended a crew's closure

**What.** An own list said open, and a crew closed the road. One edition had a blank cell or lacked the row. The next had the old "open", and the road was clear, in no queue.

**Found by** a model acting as tester, on the real programs.

**Cause.** The withdrawal superseded the list's "open", so the network recalled nothing of it, and its return was a new sighting.

**Fix.** A report with no reading cites the harmless value that it replaces, and that value's time. A list that brings the value back reports it as of that time, and confirms it. So it is when a thing leaves a list whose `gone` is more cautious than its value. At first that return was still news, and ended a crew's closure in the same way.

**Test.** `TestWhatIsLeftUntouchedOpensNothing` in `internal/tool/fileimport/untouched_test.go`.

**Cost.** A true return to such a list is queued if a crew has reported the thing closed since the list first had it. Such a withdrawal is about 40 bytes longer. One that an earlier release made cites nothing, and nor does a shared one of a home-only value.
