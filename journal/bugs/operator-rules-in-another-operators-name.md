# An operator could rule in another's name

**What.** One operator enrolled the name under which another rules, as a source, and opened a closed bridge under it.

**Found by** a model acting as a tester, on running networks.

**Cause.** The name was reserved only among officers, and sources may rule.

**Fix.** It is reserved in every role.

**Test.** `TestNobodyElseGetsAnOfficersToken`.

**Cost.** None.
