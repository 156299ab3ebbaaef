# The simulation wanted the name of a telling that a summary gives without one

**What.** Seed 91 failed once with "no partner made" a summary's input, which was `replaced`, flagged `arrived-later`, and had no bulletin.

**Found by** a run of CI. A model traced it by reading. Another, acting as a tester, reproduced it in a copy whose devices tell more bulletins, and which noted each telling that a row stripped of its name.
Every input that the old check refused there was one of those. The run of seed 91 itself was not replayed, and its record has no values.

**Cause.** A row gives a flagged telling [as a flagged report](retold-warning-stays-ended.md), so that `46fe55e` can read it. Neither the check nor internal/federation/summarysync/README.md knew that.

**Fix.** To carry the name would change what a ruling on a summary names, and what a partner checks a summary against. So the page says it, and the check allows a missing name only for a replaced and flagged input that step 3.9 or 3.10 could have flagged.
It must echo a telling of its value and level beside a milder one, or be no warning and follow a graver one that its session told twice. For `reads-later` all are its own source's. Source, authority, level and value must match as before.
The first fix asked only for three tellings with two values, which let through ten of the cases that the test refuses.

**Test.** `sim` `TestOnlyAFlaggedTellingMayLoseItsName`.

**Cost.** Until the history comes, a reader sees who said it, but not in which bulletin. The check leaves out the rule's conditions on stamps, and does not know which tellings a row was made from.
