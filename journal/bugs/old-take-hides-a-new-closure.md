# An old Take hid a new closure

**What.** An entry was taken and settled. When a new closure queued it again, colleagues did not see it.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** Only a putting off was tied to its entry's mark.

**Fix.** A taken entry is hidden only while it has the mark with which it was taken. It still shows who took it.

**Test.** `TestNoDecisionLandsOnWhatItsOfficerDidNotSee`.

**Cost.** None.
