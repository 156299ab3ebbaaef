# A late request undid what its author had done since

**What.** A ruling of open hung at a paused store, was made at another, and was withdrawn. When the first store woke it was saved again, and 10 of 10 closed bridges became settled open. In the same way a late withdrawal took back a newer ruling, and a late "closed for an hour" replaced a closure with no end.

**Found by** a model acting as a tester, on running networks.

**Cause.** `checkSeen` looked only at the author's rulings that still stood, and called some replacements harmless: the same value whatever its end, and the withdrawal of an all-clear.

**Fix.** A request must show that its author knew of their own last word, withdrawals included. See [what a ruling saw](../what-a-ruling-saw.md).

**Test.** `TestRulings`, under "late requests".

**Cost.** A withdrawal must now give `weighed` or `seen`, and so must a ruling that follows one. The refusal gives the id to name.
