# A webhook never named a case that flapped

**What.** A message said `raised: 1` with no case, and the case was never named.

**Found by** a model acting as a tester, on running programs.

**Cause.** The facts are read after the queue. A case that had left it meanwhile was recorded as named.

**Fix.** The news is fitted to the facts that were found.

**Test.** `TestACaseThatFlapsWhileAMessageIsComposedIsStillNews`.

**Cost.** None known.
