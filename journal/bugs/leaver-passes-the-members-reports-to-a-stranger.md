# A leaver passed the members' reports to a stranger

**Found by.** A model acting as tester, on real processes.

**How it showed.** Tessaly left and took Ostia as a partner. Ostia got all 100 reports of Norvale, which never signed with it.

**Cause.** Only a member dropped with `--without` was confined. In a leaver's own history, those who stayed looked like members who had left.

**Fix.** Whoever is left out of a version without signing it is confined to the networks with which it shared any treaty.

**Test.** `TestALeaversNewPartnerGetsNothingOfThoseWhoStayed`.

**Cost.** None.
