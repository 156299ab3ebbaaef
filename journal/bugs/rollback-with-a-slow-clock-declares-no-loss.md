# A rollback with slow clocks was taken for a copy

**Found by** a model acting as tester, on real processes.

**How it showed.** Every store was put back to a snapshot, and came up 40 minutes slow. The partner handed back newer reports, and no loss was declared.

**Cause.** The wall clocks in two lives chose between a rollback and a running copy.

**Fix.** It is a copy only if a record that came back is provably later, on the network's timeline, than the start of a store that still runs. Anything else is a loss.

**Test.** `store` `TestARollbackIsDeclaredWhateverTheWallClocksSay`, `TestACopyOfANetworkIsNoticed`.

**Cost.** A copy whose reports cannot be ordered so now makes the real network declare a loss.
