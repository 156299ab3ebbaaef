# Previews and files ignored sharing rules

**What.** A ruling's dialog said that every network would see it, though one was excluded. Previews did not say that a fact was partial. The files of a restricted thing failed, or were empty.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** The answers to previews had no `partial`, and named no members. The page asked about files only for home-only reports.

**Fix.** Those answers have `partial`, and a ruling's has `not_told`. The page reads the sharing rules before it offers a file, and says that a thing with no reports is partial.

**Test.** `TestTheConsoleShowsWhoGetsWhatAndWhichFactsArePartial`.

**Cost.** None.
