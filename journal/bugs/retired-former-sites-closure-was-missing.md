# A former site's closure was missing, unsaid, once its keys were retired

**What.** A site was rebuilt with new keys, and the old ones were retired, as the runbook says. The former site confirmed a closure, and the network showed the bridge as clear.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The network ignored what a retired key said that it held. A machine that knew of its retirement, or that kept reports back from a hand-over, did not list them either.

**Fix.** Each of those machines lists its reports, and the network suspects a loss if it lacks some. A stolen key is still not believed, since its thief could otherwise take away every all-clear at will.

**Test.** `TestAFormerSitesClosureIsSaidToBeMissingAfterARestartOrARetirement`.

**Cost.** A key that is retired but not stolen can make the network more cautious, from an address that the network has had.
