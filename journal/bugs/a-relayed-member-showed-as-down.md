# A relayed member showed as down

**What.** A member whose reports came through a third network was shown exactly like one that was cut off.

**Found by** a model, which listed it as a known issue.

**Cause.** `link` is the state of the direct link, and nothing else was said.

**Fix.** `relayed` is set while new inventories that the member has signed keep coming through a relay. The console, `entente status` and exports show it. `link` keeps its three values, since programs and alerts read it, and the direct link does need mending.

**Test.** `TestAMemberIsShownAsRelayedOnlyWhileItIsInReach` and `TestAMemberThatIsReachedByRelayIsShownAsRelayed`.

**Cost.** A store that imports no partition now asks for those inventories too.
