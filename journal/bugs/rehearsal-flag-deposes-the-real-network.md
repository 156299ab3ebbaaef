# A rehearsal deposed the real network

**Found by** a model acting as a tester, on the real programs.

**How it showed.** `node move COPY --rehearsal` without `--offline` made every real store stand down.

**Cause.** The copy still had the real addresses, so the command published its move there.

**Fix.** A rehearsal's folder publishes a new move or map only to stores that rehearse already, or that wait to be told what they are. That covers a drain and a later `sync` too.

**Test.** `TestARehearsalTellsTheRealNetworkOfNoMove`.

**Cost.** None.
