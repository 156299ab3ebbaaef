# A restore undid a later area

**Found by.** A model acting as tester, on real processes.

**How it showed.** An area that was loaded after `accept-loss` went back to its old outline when the backup was restored.

**Cause.** Registers were numbered from the highest held, which starts again after a loss. Assignments shared the table, and an old removal of a webhook likewise beat a newer addition.

**Fix.** Versions follow the last loss and the date. A removal is saved even if it finds nothing, and `replace` ends all earlier areas, seen or not.

**Test.** `store` `TestTheLastConfirmedChangeStandsWhateverIsDelayedRetriedOrRestored`.

**Cost.** A loss puts every taken entry back in the queue.
