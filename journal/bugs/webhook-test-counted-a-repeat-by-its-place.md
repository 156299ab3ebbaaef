# The webhook's test knew a repeat only by its place

**What.** `TestEscalationsReachPeople` failed once under load, with four closings of three cases.

**Found by** a model, running all the tests.

**Cause.** By reading: the sender was paused between delivering and recording, so the next told that closing again, with a newer one, as the manual says. The test allowed a repeat only right after its original, and the newer case came between.

**Fix.** News may be repeated under the same number or the next, and no later. A model that reviewed my first version found it too loose, and proposed this.

**Test.** That one. The failure was not reproduced.

**Cost.** None.
