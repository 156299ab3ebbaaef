# A ruling that its author had given up stood abroad

**What.** A crew said 5 t, an officer ruled 40 t, and then 3 t at home only. The partner stayed settled at 40 t if the fact had any milder input, however old.

**Found by** a model acting as a tester of [the fix](home-only-ruling-opens-a-road-abroad.md) that caused it.

**Cause.** Whether a withdrawal would open anything was guessed from the values of all the other inputs.

**Fix.** The store judges the shareable claims with the withdrawal, and sends it if they give a more cautious value than the ruling.

**Test.** `api` `TestRulings/what_stays_in_force_abroad`.

**Cost.** One more read for a home-only ruling that tightens a shareable one.
