# Any source could learn of dissent by loading a list

**What.** A volunteer, who may not read the picture, loaded "open" and learnt that a later report opposed it.

**Found by** a model acting as a tester.

**Cause.** The store told each loader, so that it could say its value again.

**Fix.** A loader that is not credible is told of no other witness: its word answers no hazard, and its warnings are said again as they age. A credible one is still told. Without that its list would have to say every value again in each window.

**Test.** "a list is no way to read a number", in `TestTheNewestListWins`. Its last part is expected to fail.

**Cost.** Such a loader's unchanged value is not said again against a later report, but for a warning that is older than the window.
