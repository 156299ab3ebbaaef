# `sync` went by a store that was cut off

**Found by** a model acting as a tester, on the real program.

**How it showed.** A third of syncs said that the folder and the network held the same documents, and left a folder without a confirmed revocation. `partner resume` left a pause standing in the same way.

**Cause.** Governing commands took a stale read of one store.

**Fix.** They ask a majority first. If none answers they go by one store, and say so.

**Test.** `TestACommandReadsFromAMajorityOrKnowsThatItDidNot`.

**Cost.** With no majority, a command takes up to 5 s longer.
