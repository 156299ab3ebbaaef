# Lists gave up on rounds that were moving

**What.** Under the full real storm no store answered a status in ten minutes, though each was working all the time.

**Found by** the drill. A model then studied it, and found the cause.

**Cause.** A client gave up after 30 s, and the console after 15. Its next call owed all that had been saved meanwhile, so no attempt helped the next. Within a network, a round gave up on another store's after two minutes, and the background on its own after five.

**Fix.** Work counts its steps, and every such wait now counts from the last. A store asks the others that it waits for whether theirs has moved, and [tells its caller](../../docs/reference/waiting.md). [The design](../ending-the-real-storm.md#keeping-a-caller-waiting) has the other options.

**Test.** `TestAStormOfLinkedIDsMergesThoughEachRoundOutlastsAClientsTimeout`, `TestACallerWaitsForOtherStoresRoundsWhileThoseMoveOn`, `TestACallerGivesUpOnARoundThatHasStoppedAndSoDoesTheRound`, `TestTheConsoleWaitsForAListWhileItsStoreSaysThatItMovesOn` and `TestTheManualsProxyPassesOnThatAListMovesOn`.

**Cost.** The Go client's `Timeout` no longer bounds a list that is being worked on. Its calls but for batches have one more header, of 31 bytes. A store makes one small call a second to each other that has kept a list waiting for a second. A proxy cannot fail over once it has had the 202.
