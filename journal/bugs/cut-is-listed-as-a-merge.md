# A cut was listed as a merge that went on

**What.** The list of merges said that one was under way while its link was down, and then for good that its reports had come again a second after they stopped. A browser test failed on this now and then.

**Found by** a failing test, and repeated at will by a model that tested the console.

**Cause.** A merge counted as linked if the socket was up, or if the import point moved at all. The first holds while the partner's stores are dead behind their gateway, and just after clocks are advanced. The second holds just after a cut, as what was under way is stored.

**Fix.** Reports have come again only when a link that was down is up, or the point has passed the merge's beginning, or moves while the partner is in reach. A merge whose link then stays down for a minute ends, and the next begins there.

**Test.** `TestNoMergeGoesOnWhileNothingCanCome` and `TestALongCutEndsTheMergeThatItOvertakes`.

**Cost.** No format changed, and nothing is refused that was answered. Its speed was not measured.
