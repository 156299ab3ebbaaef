# An all-clear still stands abroad when a store keeps its closure at home

**What.** A crew's "open" has crossed. Its unmarked closure cites a home-only report, and is kept at home. The partner goes on showing the bridge as clear.

**Found by** a model that tested the released programs from outside.

**Cause.** Only a kept withdrawal gets a shareable twin.

**Tried, and undone.** I gave the kept closure a twin too, as a bare withdrawal. That ended the all-clear abroad, but it was [a fix that had been undone before](store-spoke-in-a-sources-name.md), which I had not read.
The tests that guard against it need real nodes, and I had run only the short ones.

**Not tried.** A doubt in the store's own name would queue the fact abroad. It would also tell the partner that something is kept at home, which `TestAPartnerCannotTellThatThereAreHomeOnlyReports` forbids.

**Test.** `TestAnAllClearWhoseClosureAStoreKeeps` shows it.
