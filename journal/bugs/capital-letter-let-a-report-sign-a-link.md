# A capital letter let a report sign a link

**What.** A report on `Entente:same:ID` was saved as a statement.

**Found by** a model that tested the released program.

**Cause.** The name was checked as sent, and then landed on a held attribute that was spelt alike.

**Fix.** No report lands on the attribute of a link.

**Test.** `TestNoReportLandsOnALink`.

**Cost.** None.
