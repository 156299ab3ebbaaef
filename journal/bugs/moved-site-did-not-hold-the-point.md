# A site that was left by a move did not hold the import point

**What.** A lost site was replaced by `node move`, came back, dialled the partner and confirmed a closure. The partner paged `network_copied`, yet showed the bridge clear under a point 22 s later.

**Found by** a model acting as a tester, on the real programs.

**Cause.** [The hold](former-site-moves-the-import-point.md) began only when a network went back to an earlier map, and a move keeps the map. The gateway that refused the second site told no store.

**Fix.** A gateway says so with the state of its links, until a minute after the last refusal, and the stores hold that network's points. A second tester's script had a carried file pass the hold, so that now moves no point either.

**Test.** `TestNoPointMovesWhileASecondSiteDials`.

**Cost.** A copy in a test room that dials a partner holds the real network's points too, and its summaries. Reports cross meanwhile, and a file must be loaded again for its point. A second site that the partner never meets holds nothing.
