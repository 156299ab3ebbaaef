# A restriction that a volunteer passed on lost its issuer's weight

**What.** A patrol said open, and a volunteer passed on the road authority's "restricted". The bridge was settled open, in no queue, where `46fe55e` showed it restricted. So it was with a load limit.

**Found by** a model acting as a tester. The fix that takes the issuer's weight from an unvouched all-clear had caused it.

**Cause.** Any clear value counted as an all-clear, unless it was graver than another bulletin of its issuer.

**Fix.** If such a bulletin is more cautious than the value found, the fact is weighed again with its issuer's class, and the more cautious result stands. The exception for its issuer's bulletins is gone.

**Test.** `verdict` `TestAnUnvouchedBulletinHasItsIssuersWeightOnlyForCaution`.

**Cost.** Such a fact is weighed up to three times.
