# The test of what a partner can tell passed only by its seed

**What.** `TestAPartnerCannotTellThatThereAreHomeOnlyReports` failed for 4 seeds of 12.

**Found by** a model that was asked to check it.

**Cause.** Its model lacked the withdrawal that a store sends for a kept closure, and its own seed never drew one.

**Fix.** The model has it, and four more batches draw it, marked and not. It also compares the partner's inputs, weights, queue and counts, and asks for the shareable reports as each role that may read.

**Test.** Of seven faults put into the product, it caught six. The seventh let a report through unchecked when its sender hung up, which `TestARetellingThatCannotBeCheckedIsNotAdmitted` is for.

**Cost.** None.

**Since undone.** The withdrawal for a kept closure [was removed](store-spoke-in-a-sources-name.md), with its tests.
