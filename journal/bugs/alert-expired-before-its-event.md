# A CAP alert expired before its event

**What.** A flood warning was expired an hour before its onset. So was one with an old template's dates, and one that reused an identifier and gave no end.

**Found by** a model, as tester, on the real program.

**Cause.** `expires`, which may only say when the next text is due, was taken for the end, and compared with nothing.

**Fix.** An alert is overdue from `expires`, and stands until the later of that and `eventEndingTime` or its VTEC's end. An end before the sending or onset is none, and is named. An end counts only for its own edition.

**Test.** `TestAnAlertStandsUntilItsEventEnds` and `TestEachPollGoesByWhatTheNetworkHolds`.

**Cost.** An alert with no true end stands until its sender or an officer ends it.
