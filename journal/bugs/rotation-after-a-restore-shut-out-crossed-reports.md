# A rotation after a restore shut out closures that had crossed

**What.** Stores were rekeyed after the last backup. The site was rebuilt, restored and given a new root while the link was down. The partner's copies of later closures were refused as sealed by a stolen key, and home showed the older "open".

**Found by** a model acting as a tester, on the real programs.

**Cause.** A key that a rotation did not know counts as stolen. The refusal labelled no answer, and no alarm named the way out.

**Fix.** The network suspects a loss, so nothing is clear, and `data_lost` says how to take the reports back. That happens once for each theft or declared loss. A key that was retired as stolen has the same effect.

**Still open.** The reports do not return by themselves. A thief of the former root can certify a store, and give a partner that has not heard of the rotation the very same bytes. Taking them would let that thief forge all-clears, so only the operator can say.

**Test.** `TestNothingIsClearWhileAPartnerHoldsALostClosureUnderAStolenSeal`.

**Cost.** One more `accept-loss`, and an optional field in a document that never leaves its network.
