# A former site's tokens could report

**What.** A token that a former site or a rehearsal had issued could report to the real network, at whatever level its issuer chose. So a revoked operator, or an exercise, could open a bridge.

**Cause.** Only the tokens that can read had serials, so that a crew which was enrolled at the wrong site could still tell of a hazard. That guessed where only the operator knows, and let all-clears in too.

**Fix.** Every token that a store issues has a serial, and every route checks it. One with no serial works as before.

**Tried on paper.** Letting such a token give only warnings would keep the exception, and an exercise's closures would reach the real picture. Reusing a name's serial, so that enrolling it again gave the same token, would let a former site mint any crew's real token.

**Test.** `TestATokenThatAnotherSiteIssuesDoesNothing` enrols random names in every role, directly and by code, at a moved, a rebuilt and a rehearsed site. Before the fix, all nine stories failed, in 75 calls.
`TestAfterAMoveACrewReportsThoughItsEnrolmentIsOutOfReach` guards against the obvious form of the fix, in which one dead partition silences every crew whose enrolment it holds.

**Cost.** Each enrolment saves one more private record, and a token is about 35 characters longer. Enrolling a name again gives a new token, and the old one still works. After a move, a source's first request at each restarted store reads one replica.
A crew that was enrolled at the wrong site gets a 401, and has to be enrolled again.

**What no store can tell** (`token-from-before-a-loss-works`).

| Such a token | The harmless story with the same bytes |
| --- | --- |
| It is older than a declared loss | The real site issued it, and its serial went in that loss. The sites have the same keys, and a former site has addresses that the network once had. To refuse it shuts out each crew that was enrolled since the last backup, in the disaster itself. |
| It has no serial | Any token of an earlier release. |
| Its site has handed over | A crew that an honest operator enrolled there during the cut. Asking for the hand-over is the operator's word that the site's records are the network's. |
| No replica of its enrolment is in reach | The real site issued it before the move, and P5 says that its reports are taken. |
