# An all-clear stood abroad when a store kept its closure at home

**What.** A crew's "open" had crossed. Its unmarked closure cited a home-only report, and was kept at home. The partner went on showing the bridge as clear.

**Found by** a model that tested the released programs from outside.

**Cause.** Only a kept withdrawal got a shareable twin.

**Fix.** Any kept claim that is graver than the all-clear which it ends gets one, as a bare withdrawal, in whichever order the two arrive. A restriction or limit is left standing, since another source's looser value might take its place.

**Test.** `TestAnAllClearIsWithdrawnAbroadWhenAStoreKeepsItsClosure`.

**Cost.** A kept report takes a private note and one more call. At home the fact is queued as `unheard`, which takes a ruling or the crew's next report to end, where an acknowledgement used to do.
