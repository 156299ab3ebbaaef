# Some of the console's pages showed something else than was asked

**What.** A red mark opened the open bridge beneath it. A tab that was chosen for one merge hid the next one's changes. A list stayed stale for good, a new area kept the map's old box, Previous could go to the first page, and a crew's token signed in. The banner and the Merges page counted a merge differently.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** The map broke ties by no rule. The others kept state past the thing that it was for, and the banner made a count of its own.

**Fix.** The topmost mark wins. A new merge or area drops the old choice, and an unconfirmed answer is asked for again. The banner gives the merge's own figure.

**Test.** `TestPagesShowWhatTheyAreAskedFor`.

**Cost.** None.
