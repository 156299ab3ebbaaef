# The console waited for a store that it had left

**What.** With its store paused, a bulk ruling or the situation report hung for minutes. With its store dead, the map could not start.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** A long call outlived the page's move to another store. The map's code was fetched on first use, from the store that served the page.

**Fix.** Once the page has moved on, a call ends if its store does not answer a probe, and a read is made again. The map's code and workers load at sign-in.

**Test.** `TestNothingWaitsForAStoreThatThePageHasLeft`.

**Cost.** Every sign-in fetches the map's code.
