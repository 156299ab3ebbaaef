# The machine that a gateway had left passed for a second site

**Found by** a model that tested [the hold on a second site](moved-site-did-not-hold-the-point.md), and shown again on the real programs.

**How it showed.** A gateway was moved, and its old machine ran on for a while. The partner's import point stood still, even after that machine was off. It also stood still after a former site had handed over.

**Cause.** The old process kept dialling. The partner refuses the later of two such processes for good, and each refusal renewed the hold.

**Fix.** A gateway dials only while some store is watching it, and waits for the stores to decide when its address changes. One that starts tells every store of the moves in its folder first.
Without that, an offline move among 24 simulated stores failed in 5 runs of 10. The refusal still never lapses, or a copy would pass for the network when the real gateway dies.

**Test.** `TestTheMachineThatAGatewayHasLeftIsNoSecondSite`, `TestAFormerSiteThatHasHandedOverHoldsNoPoint`.

**Left.** If the partner met a former site's gateway first, the real one is refused until it restarts. That is `first-copy-wins`.

**Cost.** A link that drops while no store is up stays down until one is. After any move, a gateway takes up to a second longer to start.
