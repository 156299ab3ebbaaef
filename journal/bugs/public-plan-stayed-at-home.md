# A public plan stayed at home

**What.** A source had loaded a home-only list with the same road. The partner never got the plan, and had the road clear during its closure.

**Found by** a model, as tester, on the real program.

**Cause.** A plan is a withdrawal, and one that takes back nothing was kept at home if all its source's claims were.

**Fix.** A plan that its sender calls shareable takes back no claim, so that rule passes it by.

**Test.** `TestAPlanIsSharedOrNotAsItsOwnListIs`.

**Cost.** None.
