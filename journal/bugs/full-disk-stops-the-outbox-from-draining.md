# A full disk stopped the outbox from draining

**What.** 2,019 of 5,000 closures were saved.

**Found by** a model acting as a tester, on running programs.

**Cause.** Taking a report out needs room, and sending stopped when that failed.

**Fix.** Results wait in memory, and are written in ever smaller steps. Reading needs no commit, and a listener waits for room.

**Test.** `TestAFullDiskStopsNoSending`, `TestAListenerOutlastsAFullDisk`.

**Cost.** After a restart, those reports are sent again under their ids.
