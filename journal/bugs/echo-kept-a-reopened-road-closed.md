# An echo kept a reopened road closed

**What.** A relay wrote back a segment's row, which showed its road's closure. The road then stayed closed after its crew reopened it. A reloaded export likewise closed a road's other segments.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** The repeat's original lay under another id, so it was hearsay of a hazard. That passed on, and the original's end never reached it.

**Fix.** A repeat whose original a relative has is taken out of the id's claims. A segment cannot tell that of its road's repeat without the road's other segments, so it gathers those while the road has such a repeat.

**Test.** `TestAnEchoOfARelativesHazardAddsNothing` and `TestARepeatWhoseOriginalNoRelativeHasStillWarns`.

**Cost.** While a whole has such a repeat, each of its parts reads all the others. The repeat is in the id's history, and not among its inputs.

**The fix gave a false all-clear,** which a model found as a tester. A relay repeated a road's closure whose original had not come. The crew then reported one segment open, and the road was clear, since any higher number under any relative stood for the original.
Pruning leaves no sign of what a report replaced, so that story cannot be told from an echo. A higher number now counts only under a whole, and only for a part with nothing but repeats. `TestALaterReportOnARelativeEndsNoRepeatedClosure` shows it.
The cost is that other echoes queue their id again once their original is replaced, and `TestAnEchoOfARelativesHazardAddsNothing` now wants that of a whole. The known issues `echo-outlasts-a-relatives-closure` and `report-on-a-whole-ends-a-parts-repeat` are what is left. A repeat that named its original's thing would end both.
