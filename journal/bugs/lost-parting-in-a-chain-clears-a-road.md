# A parting in a chain is lost with its summary

**What.** Ids A, B, C and D were agreed in a chain. A was closed and D open. A partner's parting of B and C crossed only in a summary, and that partner was dropped. A was then settled open and clear, in no queue. Two plain ids do as well, if they are first reported on after the loss.

**Found by** a model acting as a tester, on the real programs.

**Cause.** By reading, `lostWords` in `summarysync/warning.go` leaves doubts only on the attributes of which the parted id itself has records.

**Fix.** Not mended, and not tried, for lack of time.

**Test.** `test/open/lost-parting-in-a-chain-clears-a-road.py`, expected to fail.

**Cost.** None.
