# A late withdrawal took back a newer ruling

**What.** A withdrawal that named nothing hung at a paused store. Its author ruled again after an inspection, and the late call took back 10 of 10 newer rulings.

**Found by** a model acting as a tester, on running networks.

**Cause.** A withdrawal that named nothing was let through if it took back an all-clear, whichever that was.

**Fix.** As for [the late ruling](late-ruling-undoes-its-withdrawal.md).

**Test.** `TestRulings`, under "late requests".

**Cost.** As there.
