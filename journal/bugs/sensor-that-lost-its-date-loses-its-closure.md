# A sensor that lost its date loses its closure

**What.** A sensor said "closed" with its clock reset to 2000, and then sent a stored "open" of two hours before. The road was clear.

**Found by** a model acting as tester, on the real programs.

**Cause.** `postdates` in the rule orders two reports by their dates, though the stamp has rejected one of them.

**Fix.** None has been tried, and the bug is open. A rejected date should order nothing.

**Test.** `test/open/sensor-that-lost-its-date-loses-its-closure.py`, which is expected to fail.

**Cost.** None.
