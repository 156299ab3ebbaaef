# Warnings pushed out the notice of a loss

**What.** 17 lost reports were in neither the log nor the status.

**Found by** a model acting as a tester, on running programs.

**Cause.** Both shared a ring of 100, which was logged only after sending.

**Fix.** They are kept apart, logged before sending, and losses have lasting counts.

**Test.** `TestALossIsCountedTrulyAndStaysOnShow`.

**Cost.** None.
