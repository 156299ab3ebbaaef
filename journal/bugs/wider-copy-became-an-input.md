# A wider copy of a superseded report became an input

**What.** The property that a retry changes nothing failed at seeds 16057, 18940 and 19112. With a closure, the copy also contested the fact.

**Found by** a model that ran the property beyond CI's seeds.

**Cause.** A backdated report with no reading superseded one that started exactly when it did. A copy that started earlier escaped that.

**Fix.** The exception is gone for stamps that have an earliest. It proved no order either, since an age is right only to within a tenth. The copy cannot be superseded instead: it has the records of [a closure that must hold](two-tries-end-an-aged-closure.md).

**Test.** `verdict` `TestAWiderCopyOfAnAgedReportChangesNothing`, and those seeds.

**Cost.** A device with no clock that gives one age under one token needs a newer token to reopen. Until then its reports are all kept.
