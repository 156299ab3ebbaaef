# An era began with its healthy clocks 75 ms apart

**What.** A gap across two eras was called 10.240 s, and was 10.237 s. No order was wrong.

**Found by** the simulation, seed 53 at `7c3aef7`.

**Cause.** A joining member whose wall clock was up to 200 ms ahead of the founder's took the difference for the request's time on the way, and started its
clock that far ahead. A third member ran 50% fast, passed between the two as the median, and pulled the era on by the whole 75 ms.

**Fix.** The wall clock may add no more than the member's own counter says can have passed. A request or a survey that is really slow can still start clocks apart,
by up to 500 ms; the limit in `internal/model/timeline/README.md` covers that.

## The same, by a restart

Seed 30050 at `16cd3aa` overstated a gap by 19 ms within one era. It did not replay, so the cause is inferred from a near replay and the code.
`TestARestartedMemberTakesNoClockFromASlowRound` stages it, and fails without the fix.
One member ran 2% fast while another was down. That one returned, and took the middle of a round that was too slow to show the disagreement. It now needs a
quick round, and founds a new era if it gets none in 10 s.
