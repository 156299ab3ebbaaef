# An agent's closure waited behind its own all-clear

**Found by** two models acting as testers, on the real program.

**How it showed.** While answers were unconfirmed, a closure stayed on its device behind a waiting all-clear of the same fact. With 50,000 all-clears, it also held back 100 other closures for over 90 s. In another outage, one waiting home-only report held back every bulletin.

**Cause.** Nothing passed an entry of its fact that a store had put off, and overtaking ended at the first such answer. Any home-only entry was taken to bear on any telling.

**Fix.** A warning passes such an entry, and overtaking goes on to the last warning. Each flush also sends again some of the warnings that were put off. A telling waits only for a telling of the same bulletin. The 100 closures took 3 s in one run.

**Test.** `TestAClosurePassesItsOwnAllClearThatIsPutOff`, `TestAWarningThatIsPutOffHoldsUpNoOther` and `TestWhatNamesAReportPassesNoneThatMayBeHomeOnly`.

**Cost.** While any entry is put off, each flush reads the outbox once more and sends its warnings again. A warning may arrive before the report that it corrects, and its fact may then be queued.
