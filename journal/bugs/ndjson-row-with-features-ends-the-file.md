# A row with "features" ended an NDJSON file

**What.** It and all later rows vanished.

**Found by** a model acting as a tester, on running programs.

**Cause.** Once any list was found, every object was an envelope.

**Fix.** An object that gave no rows, and has the mapping's columns, is a row.

**Test.** `TestNoRowIsLostOrMisread`.

**Cost.** None known.
