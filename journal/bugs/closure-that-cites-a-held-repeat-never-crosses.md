# A closure that cited a held repeat never crossed

**What.** After a restore, a first-hand closure that cited a held repeat stayed at home for good, and the partner showed the bridge as clear. A ruling that shared nothing also ended the alarm.

**Found by** a model acting as a tester of [the fix](repeat-of-a-lost-home-only-report-crosses.md) that caused it.

**Cause.** A held repeat is stored as home-only, so it kept whatever spoke of it.

**Fix.** The checks pass over held repeats, unless the original has proved to be home-only. A home-only ruling ends the alarm only if partners know nothing of the fact.

**Test.** `TestARepeatIsHeldOnlyIfItsOriginalMayHaveBeenLost`. The change to the alarm has none.

**Cost.** Such a closure takes the held repeat's name or id abroad. In a partition that has lost data, a citation of a home-only report reads that partition's home-only repeats.
