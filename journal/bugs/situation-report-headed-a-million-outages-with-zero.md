# The situation report headed a million outages with 0

**Found by** a model, as a tester.

**How it showed.** A day after a utility's last list, the heading was "Customers without supply: 0", with 1,184,619 in the column of overdue figures. So it was for a county whose outages had no place. The report also said that each partner withheld a kind which the county had itself declined.

**Cause.** The heading was the settled sum alone. An import point's `partial` has declined kinds as well as withheld ones.

**Fix.** A heading says "not known" or "at least", and names the rest. Declined kinds have one sentence of their own.

**Test.** `TestNoHeadingGivesAPartAsTheWhole`, `TestTheReportBlamesNoPartnerForAKindThatWasDeclined`.

**Cost.** None.
