# An unverified address took the name of its owner

**Found by** a model, as tester.

**How it showed.** A reader gave the chief's address, and had that name for good. The chief was refused.

**Cause.** Some providers give `email_verified` only from UserInfo, which was called only for a missing name or missing groups.

**Fix.** UserInfo is also called for a missing `email_verified`. The address is refused if either answer calls it unverified, or verifies another. If that call fails, only those who have a name already get in.

**Test.** `TestAnAddressThatUserInfoCallsUnverifiedIsNobodysName`.

**Cost.** One more call to such a provider for each sign-in. One that never says whether an address is verified is still believed.
