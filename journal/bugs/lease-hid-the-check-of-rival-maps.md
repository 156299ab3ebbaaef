# The lease hid the check of rival maps

**What.** The mutation `no-rivals` went unnoticed, which failed CI.

**Found by** the mutation check, and traced by a model.

**Cause.** The scenario expected a read to be refused. Since a store with no lease shows nothing home-only, it was refused with or without the fault.

**Fix.** The scenario also demands that the stores are not ready under the higher map.

**Test.** `TestAMapCopiesWhatWasSavedUnderItsRival`, which now fails under the mutation.

**Cost.** None.
