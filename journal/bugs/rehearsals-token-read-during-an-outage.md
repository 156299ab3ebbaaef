# A rehearsal's token read the network during an outage

**What.** A store refused a token that a rehearsal had issued, and gave it stale reads once the other stores had died.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A store with no lease did not look for the token's serial at all.

**Fix.** It asks any replica in reach, and answers 503 unless that has the serial. If it reaches none, it serves only a token from under addresses that the network has had, which a rehearsal's never is.

**Test.** `TestATokenThatAnotherSiteIssuesReadsNothing`.

**Still open.** At a store that reaches no replica, a former site's token has the very bytes of an honest reader's from before the move, who must keep stale reads.

**Cost.** After a move, such a store can take 2 s more over each read of a reader whom it has not yet served.
