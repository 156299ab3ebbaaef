# A ruling in the console weighed a closure that the page never showed

**What.** On a summary, or with over 50 inputs, a closure that came as the dialog opened was listed as weighed, and the bridge became open by ruling.

**Found by** a model acting as a tester, in Chromium.

**Cause.** The dialog fetched all the inputs after the click, and sent them all.

**Fix.** What it fetches counts as seen only if its digest is the page's. Otherwise the ruling names the inputs that were shown, or, if those were a summary's, the officer is asked to read the records first.

**Test.** `TestARulingWeighsOnlyWhatWasShown`, `TestARulingOnASummaryWeighsOnlyWhatWasShown`.

**Cost.** One more click for a ruling on a summary.
