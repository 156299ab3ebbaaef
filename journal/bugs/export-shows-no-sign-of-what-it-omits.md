# An export showed no sign of what it omits

**What.** A default file lacked a home-only closure, and looked like the whole picture to whoever was handed it.

**Found by** a model, reading the docs.

**Cause.** The warning was only in a header and on standard error, so that it would not travel.

**Fix.** Every default file has the same label in a new column, `omits`. The closure itself [cannot be in it](../home-only-exports.md), and a CSV file with no rows has no cell for the label.

**Test.** `TestAFileForAPartnerSaysWhatItMayLack`.

**Cost.** About 60 bytes a row.
