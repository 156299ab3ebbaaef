# A known rollback could not be declared

**Found by** a model acting as a tester, on the real program.

**How it showed.** The operator followed the runbook after a rollback. `accept-loss` said that there was no open loss, and a closed bridge was clear with no word of one.

**Cause.** Only a witness could declare a loss.

**Fix.** `accept-loss` declares a rollback of every partition, unless a loss has been open or suspected since the store that it asks started. A flag was the other option. An operator who runs the command has already said that data is gone, and one who misses a flag gets false all-clears. `POST /v1/loss/accept` does so only with `declare=true`.

**Test.** `TestAnOperatorDeclaresARollbackThatNothingShows`.

**Cost.** On a sound network the command no longer fails. It records a loss, which ends the feed's cursors and the one-time codes.
