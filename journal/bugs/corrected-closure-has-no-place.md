# An earlier withdrawal took a closure off the map

**What.** An offline device took a report back, and then reported a closure with a location. The closure was on no map. Nor was a home-only one that followed a shareable withdrawal in one batch.

**Found by** a model acting as a tester, on running programs.

**Cause.** A withdrawal took every place of its witness that was no later than its stamp's end. The one that the agent makes for another boot ends at its arrival, after the closure. In one batch the ends are equal, and numbers were compared only within a lane.

**Fix.** The agent's has the note `withdrawn in another boot`, and takes only its own boot's places. A higher number of a boot keeps its place in either lane. The note `replaced by a later report` would not do: a dated report ends at its arrival too, so the withdrawn location would have beaten the right one.

**Test.** `field` `TestAClosureAfterAWithdrawalIsWhereItSays`; `picture` `TestAThingIsWhereItsBestReportSays`.

**Cost.** One more note has a meaning, and an older store reads it as any other. A withdrawal with a date of its own still ends at its arrival.
