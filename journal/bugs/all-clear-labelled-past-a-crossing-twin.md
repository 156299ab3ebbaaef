# An all-clear was labelled past a twin that was still crossing

**What.** A read of one thing was clear, with an import point later than its twin's closure, while the twin's partition had a backlog.

**Found by** the model that wrote the look for twins, and left as a limit.

**Cause.** The answer had the points of the thing's own partition, and rested on all of them.

**Fix.** An answer with a harmless value has the points that every partition bears out.

**Test.** `TestAnAllClearIsNotLabelledPastATwinThatIsStillCrossing`.

**Cost.** In a merge such an answer's points are those of the slowest partition, as a list's are.
