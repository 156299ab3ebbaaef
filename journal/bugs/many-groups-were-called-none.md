# A person in many groups was told that they were in none

**Found by** a model, as tester.

**How it showed.** An officer in over 200 groups of Entra ID was refused as being in no group.

**Cause.** The provider leaves the groups out, and says so in `_claim_names`, which was not read.

**Fix.** The refusal gives the cause and the two settings that avoid it. Entente does not fetch the groups from Microsoft Graph.

**Test.** `TestWrongExpiredAndReplayedSignInsAreRefused`.

**Cost.** None.
