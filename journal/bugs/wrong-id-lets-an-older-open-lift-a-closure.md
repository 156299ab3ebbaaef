# A wrong id let an older row lift a closure

**What.** With `--skip-bad-rows`, a thing's newest row said closed, but had a blank id or `7.0`. Its older "open" made it clear.

**Found by** a model acting as tester, on the real programs.

**Cause.** A row that named no thing held nothing back.

**Fix.** The rest of such a row is read. If it may be a warning, and may be newer than another row, that row is only a doubt. In a file with one row for each thing, only what would lift the feed's own warning is held back, or one blank id would stop a whole list.

**Test.** `TestARowWithAWrongIDLetsNoOlderOneLiftAWarning` in `internal/tool/fileimport/nameless_test.go`.

**Cost.** One such row queues every changed all-clear that it may follow, until it is mended.
