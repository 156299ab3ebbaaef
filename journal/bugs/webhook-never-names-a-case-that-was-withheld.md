# A webhook never named a case that had been withheld

**What.** A case rested on a home-only report, and was counted. When the partner reported the same, it was not described.

**Found by** a model acting as a tester, on running programs.

**Cause.** The record did not say why a case was unnamed.

**Fix.** One bit says so. The case is raised again when it can be described.

**Test.** `TestACaseIsNamedOnceItIsNoLongerWithheld`.

**Cost.** Older records lack the bit, so cases that were only counted are raised once more after the upgrade, in one message.
