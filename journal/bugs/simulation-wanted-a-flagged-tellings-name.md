# The simulation wanted the name of a telling that a summary gives without one

**What.** Seed 91 failed once with "no partner made" a summary's input, which was `replaced`, flagged `arrived-later`, and had no bulletin.

**Found by** a run of CI. A model traced it by reading, since the record has no values and the seed passed when run again.

**Cause.** A row gives a flagged telling [as a flagged report](retold-warning-stays-ended.md), so that `46fe55e` can read it. Neither the check nor docs/summary.md knew that.

**Fix.** The product was looked at first. To carry the name would change what a ruling on a summary names, and what a partner checks a summary against. So the page says it, and the check allows a missing name only for an input that is replaced and flagged,
if its source told that value, and its network told that name three times with two values. Source, authority, level and value must match as before.

**Test.** The simulation.

**Cost.** Until the history comes, a reader sees who said it, but not in which bulletin. The check is looser by that case.
