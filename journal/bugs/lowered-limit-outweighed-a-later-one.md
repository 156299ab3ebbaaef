# A list's lowered limit outweighed a stricter one that was seen after it

**What.** A row went from 60 t to 40 t, and kept its time. A volunteer saw 5 t after the list's time. The fact showed 40 t, queued.

**Found by** a model that tested the day's fixes on the real programs.

**Cause.** [The limit's stamp](lowered-limit-kept-its-age.md) reached back by an accuracy, which widens both ways, so it also ran on to its arrival.

**Fix.** A limit is dated about midway, so that its stamp ends at its list's time.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "nor outweighs one that a passer-by has seen since its list".

**Cost.** Its `observed_at` is neither the row's time nor the list's; it cites both. A junior's stricter limit from between the two can still be outweighed, and then queues the fact.
