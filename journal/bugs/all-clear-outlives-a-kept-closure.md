# An all-clear stood abroad after its source's closure was kept at home

**What.** A crew said open, and then closed, citing a home-only report. The store kept the closure at home, and the partner showed the bridge settled open.

**Found by** a model acting as a tester.

**Cause.** Only a kept withdrawal got a shareable twin.

**Fix.** A first-hand warning that a store keeps gets one too, if all that it ends abroad is the attribute's all-clear. The twin is a withdrawal, with no value, note, place or citation.

**Test.** `api` `TestAClosureThatIsKeptHomeTakesBackItsSourcesAllClearAbroad`.

**Cost.** The partner learns when the source gave up its all-clear, and holds a withdrawal that the source did not word. Its sender had meant to share more. At home both records are flagged `twin`. A shareable warning with a lower number that comes later still may be ended abroad.

**Still open.** `all-clear-outlives-a-kept-closure`. Where the sender marks the closure home-only, any change abroad would show what it asked to hide. A restriction or a number is left standing, since its loss could open the fact further. So is a bulletin, and an all-clear that is saved after the closure.
