# The simulation misdated a brief era

**What.** Seed 16 said, once, that an import point was after true time 11.004 s and lacked reports that were saved at 9.491 s.

**Found by** the simulation.

**Cause.** Its log shows that the point's era was founded at 9.425 s, and that every store lost power at 9.491 s. No store of that network told the time again before 12 s, so the point was from before the reports. The checker looks for eras every 100 ms, first saw this one on a restarted store at 12.05 s, and took it to have begun a second before its last look: 11.004 s.

**Fix.** It also notes a store's era when it stops it. The check and its margins are as they were. A second model reviewed that, and found such an era dated up to 100 ms earlier than a poll would have dated it. Both now date it from the last poll.

**Test.** None of its own: the seed does not replay alike.

**Cost.** None.
