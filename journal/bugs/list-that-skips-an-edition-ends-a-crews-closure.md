# A list that skipped an edition ended a crew's closure

**What.** An own list said open, and a crew closed the road. One edition had a blank cell or lacked the row. The next had the old "open", and the road was clear, in no queue.

**Found by** a model acting as tester, on the real programs.

**Cause.** The withdrawal superseded the list's "open", so the network recalled nothing of it, and its return was a new sighting.

**Fix.** A report with no reading cites the harmless value that it replaces, and that value's time. A list that brings the value back reports it as of that time, and confirms it. A thing that leaves a list with a `gone` value has had evidence, so its return is still news.

**Test.** `TestWhatIsLeftUntouchedOpensNothing` in `internal/tool/fileimport/untouched_test.go`.

**Cost.** Such a withdrawal is about 40 bytes longer. One that an earlier release made cites nothing, and nor does a shared one of a home-only value.
