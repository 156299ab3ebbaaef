# A double tap sent an all-clear, or dismissed a closure

**What.** A double tap on "open" sent the report. One on Dismiss took two refused closures off the list, one of them never shown.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** The first tap put another button under the finger.

**Fix.** The page ignores a tap that comes within 600 ms and 48 pixels of the last.

**Test.** `TestACrewsSlipsSendNothingWrongAndLoseNothing`.

**Cost.** None.
