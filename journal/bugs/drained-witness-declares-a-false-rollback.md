# A token that only a drained store recalled declared a false rollback

**Found by** the simulation, in its fault "roll back in a move": seed 96121 on `0be351e7`. Seed 96082 had failed there too, but passed in two replays.

**How it showed.** One store of three was off, a second went back to an old disk, and the third was away and being drained. A device then showed a token that the second had signed.
The network declared a rollback and refused default reads, though the third store came back and handed over every report.

**Cause.** A line of debugging in the replay showed a search for a token, in a move, with three stores lacking it and none away. The drained store had not been asked. There were three faults.

1. The search for a token asked only the stores of the map in force. The search for a report also asked former holders.
2. A store ended a suspicion only once it had met its peers, and one that has left the map meets none.
3. A hand-over brought back reports, but not how far the store had got in each era. A token that came later found nobody who recalled it.

**Fix.** Both searches use `askWithFormer`. Before a drained store says that it has handed over, `Testify` passes on its moments and ends the suspicions that it can refute, unless a majority of some partition's disks may be old.

| Version | Of six stories with no loss | Of four with a majority rolled back, and a drained store that recalls the token |
| --- | --- | --- |
| Before | 3 declared, 1 suspected for good | All page |
| Ask former stores too | 1 declared, 3 suspected for good | All page |
| Also testify, unless a majority lacks the drained store's marks | None wrong | 2 hidden |
| Also count a disk that was ever doubted (kept) | None wrong | All page |

**Wrong guesses.** The first was that the shared search would be enough. The second was that marks show which disks are old: a returning store makes its peers doubt their disks, and then forgets the marks that did so.

**Not built.** The drained store could confront its peers as it testifies. But a machine of a former site remembers other machines under the same names, and could put a sound majority in doubt.

**Tests.** `store` `TestATokenThatOnlyADrainedStoreRecallsShowsNoRollback`. True losses are guarded by `TestADrainedStoreThatLacksATokenTooHidesNoRollback` and `TestADrainedStoreThatRecallsATokenHidesNoRollbackOfAMajority`.

**Cost.** A hand-over ends with two calls to each store. While a drained store has neither handed over nor been retired, a token makes a true rollback suspected and not declared, as a report already did.
A doubt counts for ever, so where a second disk of the three was once replaced, the story still ends in a page that `accept-loss` must end.
