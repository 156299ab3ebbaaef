# The situation report and the console's totals disagreed

**What.** The report counted a hospital's beds as those of shelters, and listed a linked bridge under each of its ids.

**Found by** a model that tried the console.

**Cause.** Its figure had no kind, and its list of hazards was the plain list of facts.

**Fix.** The figure is of shelters, and is left out of a report on other kinds. Agreed ids are listed under the first, as totals count them.

**Test.** `TestTheTotalsTheReportAndTheMapAgree`.

**Cost.** None.
