# A stalled pipe post-dated a report

**What.** After a stall of 20 s, a stamp began 19 s late.

**Found by** a model acting as a tester, on running programs.

**Cause.** A line was dated when it was accepted.

**Fix.** It is dated from when the input was last seen empty.

**Test.** `TestALineIsDatedFromWhenTheInputWasLastEmpty`.

**Cost.** Stamps from `pipe` begin 2 to 4 s earlier.
