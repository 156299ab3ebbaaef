# A test awaited one store's import point, and judged another's

**Found by** a model that was running the store's tests under load.

**How it showed.** `TestCarryingTheDifference` failed in 3 of about 270 runs here, and 4 of 34 on more crowded cores: "a point from the link is labelled as carried".

**Cause.** It waited until one status had a point from the link, and then asked again. A print showed that the second answer still had the drive's point, from before the link returned, and was labelled rightly. Stores learn of a point each in its own time.

**Fix.** The test judges the label of the same answer that has the later point, and does so at every store.

**Test.** That one.

**Cost.** None.
