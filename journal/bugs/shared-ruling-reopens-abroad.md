# A shared ruling on every input is reopened abroad

**What.** A crew says closed, and then again with `home_only`. An officer rules open and shares it. The partner shows contested closed.

**Found by** a model acting as a tester, on real processes.

**Cause.** At home the secret replaces the shareable closure, so the officer is not shown it and the ruling does not name it. Abroad it still counts.

**Still open** (`shared-ruling-reopens-abroad`). It errs to caution. The store could name the closure by itself, but a ruling must weigh only what its author saw. To show it to the officer needs a new field and a change to the console. Neither was tried in code. An officer can name it in `weighed`.

**Test.** `api` `TestRulingsThatHaveAPartAtHome`.
