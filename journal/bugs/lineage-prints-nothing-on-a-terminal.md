# Lineage printed nothing on a terminal

**Found by** a model acting as tester, on real processes.

**How it showed.** `evidence --prov` printed 0 bytes, and exited 0.

**Cause.** Text for a terminal was printed by whole lines, and PROV is one line with no end.

**Fix.** The last line is printed too.

**Test.** `cmd/entente` `TestATerminalIsShownALastLineWithNoEnd`.

**Cost.** None.
