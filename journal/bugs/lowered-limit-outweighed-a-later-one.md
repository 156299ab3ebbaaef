# A list's lowered limit outweighed a stricter one that was seen after it

**What.** A row went from 60 t to 40 t, and kept its time. A volunteer saw 5 t after the list's time. The fact showed 40 t, queued.

**Found by** a model that tested the day's fixes on the real programs.

**Cause.** [The limit's stamp](lowered-limit-kept-its-age.md) reached back by an accuracy, which widens both ways, so it also ran on to its arrival.

**Fix.** A limit keeps its row's time. A stamp that ended at the list's time still outweighed a junior's stricter limit from between the two.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "nor outweighs one that a passer-by has seen since its row or its list".

**Cost.** A lowered limit [loses to a laxer report since its row's time](lowered-limit-kept-its-age.md).
