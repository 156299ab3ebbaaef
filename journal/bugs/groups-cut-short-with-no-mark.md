# Groups were cut short with no mark

**What.** A road with no report lost its segment's closure at its 257th segment, and was in no list. So did a bridge at its 33rd id. A road that was ruled closed became clear when its link was undone, if it had 40 undone pairs.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** Only a fact that existed could be marked as having too many ids. Former links were followed to 32 ids in order of name, whether or not they could ever have been agreed.

**Fix.** Such an id has a queued fact whose one input is a statement on its links. Pairs that may once have been agreed are followed first, to 96 ids, and past that the id is not clear. The same input queues a part with no reports while a summary may hide its whole's hazard.

**Test.** `TestAnIDThatIsCutShortIsQueuedWithNoReport`, `TestFormerLinksCrowdOutNoRuledClosure` and `TestAPartWithNoReportsIsQueuedWhileASummaryMayHideItsWholesClosure`.

**Cost.** An id with over 96 former links that two networks signed is never clear again.
