# The console could not clear a twin's doubt

**What.** An officer could rule on a fact that was queued for a twin any number of times, and it stayed in the queue. Only the API and the command could end that.

**Found by** a model, while it [let a ruling weigh a twin](no-ruling-cleared-a-twins-doubt.md).

**Cause.** The dialog neither showed the twins' inputs nor named them.

**Fix.** It lists them, and names those that it listed if the officer ticks a box. A twin's report that comes later keeps the doubt.

**Test.** `TestARulingWeighsOnlyWhatWasShown`, in a browser.

**Cost.** One read for each twin when the dialog opens.
