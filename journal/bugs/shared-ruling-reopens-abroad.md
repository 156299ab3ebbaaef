# A shared ruling on every input was reopened abroad

**What.** A crew said closed, and then again with `home_only`. An officer ruled open and shared it. The partner showed contested closed.

**Found by** a model acting as a tester, on real processes.

**Cause.** At home the secret replaces the shareable closure, so the officer was not shown it and the ruling did not name it. Abroad it still counts.

**Fix.** The shareable part also names each report that counts only abroad, if the ruling weighs a home-only report with a higher number in the same boot. Its author has then seen that witness's later word, and the outcome is the one that the partner would have if that word had crossed. A closure whose successor was not weighed is not named.

**Test.** `httpapi` `TestRulingsThatHaveAPartAtHome`.

**Cost.** One more read for a ruling on a fact that has a home-only input.
