# A near miss of a name made a new thing

**What.** A crew typed "St. Mary's" for "St Mary's Bridge", took the only row, and closed a new thing of that name.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** Punctuation had to match, and any text that matched nothing was offered as an id.

**Fix.** Search ignores punctuation, and folds the letters that a store folds. A phone that has a list offers a text as an id only if it has a slash, or is one word with a digit.

**Test.** `TestACrewsSlipsSendNothingWrongAndLoseNothing`.

**Cost.** None.
