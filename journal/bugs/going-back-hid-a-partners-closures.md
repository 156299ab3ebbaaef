# A network that went back a release showed its partner's closures as open

**Found by** a model acting as a tester, on the real programs.

**How it showed.** Two networks upgraded, and one went back to `46fe55e` from its backup. Each closure that the other then reported with an age was `settled open` there, though queued.

**Cause.** `reads-marks` cannot be taken back, so warnings kept getting a mark that the old release cannot read.

**Tried, and undone.** A watch shows which release asks for it, so a store marked no warning while a partner's last watch was of an earlier one.
That missed every store which the partner does not watch (two of three, if it has one store), and closures that were already sealed. It also [caused a worse bug](stale-watch-left-warnings-unmarked.md).
Sharing what one store has seen with the others was not tried. Never marking a warning would make `unmarked-note-softens-a-hazard` everybody's.

**Since then** a partner on that release is refused, and every note is marked.
