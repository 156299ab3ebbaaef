# A relayed patch could skip records that its point claimed

**What.** It was not seen to happen.

**Found by** a model acting as a tester, by reading the code.

**Cause.** The borrower read what was held, and then what was lacking. A record that came between the two was in neither.

**Fix.** It reads them in the other order, so such a record is in both.

**Test.** None: the window is two adjacent calls, which no test can come between.

**Cost.** None.
