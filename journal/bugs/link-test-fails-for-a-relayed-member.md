# `link test` failed for a member that is reached by relay

**What.** With three networks in a row, `link test` at either end always failed, since it wanted a link to the other end.

**Found by** a model.

**Cause.** It asked only the gateways, which know nothing of relays.

**Fix.** It also asks up to five stores which members they hear through a relay. Such a member's row says `relayed`, and passes, if the gateway has no address for it and has not been dialled by it. A link that is dialled, or that was up, still fails. So does a member that is paused at either end, or whose import point is over 30 s behind its inventories: the first fix passed those, as a tester found.

**Test.** `TestLinkTestPassesOnlyARelayedMemberThatNobodyDials`, `TestAMemberWhoseReportsDoNotComeIsNotNamedAsRelayed` and `TestAMemberIsShownAsRelayedOnlyWhileItIsInReach`.

**Cost.** A gateway that has restarted cannot know that a member used to dial it. If that member is then heard by relay, the test passes here, and fails at the member.
