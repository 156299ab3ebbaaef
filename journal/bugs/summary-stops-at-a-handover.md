# On a very thin link, a summary stopped after its urgent tier

**What.** At 50 kbit/s the picture sometimes had not come after ten minutes, where it takes two or three. Stores raised `import_stalled` in turn, on a link that was working.

**Found by** `TestALargeSummaryKeepsAVeryThinLinkUp`, which failed in two runs of nine on a busy machine.

**Cause.** There were two. On a choked link a job is one piece, if the piece is guessed large. Pieces of 200 bytes then came at one a round trip, which passed for a stalled import, so the store left its partitions to a peer.
That peer asked for the missing tiers before it had been offered any history, and so allowed them half of no bytes. They were declined as too large, and not asked for again for over ten minutes. The history then took the link from the other stores' pieces.

**Fix.** A piece that has come counts as progress by its guessed size. A store that takes a summary over waits for the offers before it asks for the rest.

**Test.** `TestPiecesThatAreSmallerThanGuessedAreNoTrickle`, `TestAStoreThatTakesOverASummaryFetchesItsLaterTiers`. The test that found it now also allows no `import_stalled`.

**Cost.** None.
