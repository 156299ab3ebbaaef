# Lifting a rule after a leaving marked a kind for good

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A member lifted its rule and left. Its partner lifted its own, and no bridge was ever clear there again.

**Cause.** Any edit by the reader made a new grant, which only the origin could date.

**Fix.** While the origin's rule is for all, a reader that has caught up stays so. Taking the last reports ends such a grant, and so does holding the same spans as a member that has caught up. The digest was left as it is, since stored statements and partners on `cfa23309` go by it.

**Test.** `TestAKindThatALeaverGaveToAllEndsUnmarked`.

**Cost.** While some member waits, one store of each takes an inventory every 10 s.
