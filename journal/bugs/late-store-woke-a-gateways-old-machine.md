# A store that missed a gateway's move got the real gateway refused

**Found by** a model tester, on the real programs, in 3 runs of 8.

**How it showed.** A gateway was moved while a store was down, and its old machine ran on. When the store started, the partner raised `network_copied`. No closure crossed after that, even with the old machine off.

**Cause.** The store watched the old address until it heard of the move. The old process took that for [use](left-gateway-passed-for-a-second-site.md) and dialled, so the partner refused the later one, which was the real one.

**Fix.** A gateway refuses a watch that was sent to one of its former addresses.

**Test.** `TestAStoreThatMissedAGatewaysMoveMakesNoSecondSite`.

**Left.** An old machine that has not heard of the move either still dials. That is `first-copy-wins`.

**Cost.** If a gateway only gets another name for its machine, a store cannot use it until it has heard of that.
