# Long reports end a linked id's closure

**What.** 1.2 MB of values from the lowest source, on other attributes of one id, turned its linked id from contested and closed to open, queued.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The bound on heavy groups has each id judged alone, and its own older "open" then stands. It came with the fix for heavy twins, which is kept because those stopped all lists and writes.

**Fix.** Not mended yet.

**Test.** `test/open/long-reports-end-a-linked-ids-closure.py`, expected to fail.

**Cost.** None.
