# A withdrawal left an all-clear that its folder had forgotten

**What.** A device said `open`, was upgraded from format 2 or restored, and withdrew after a reboot or with a typed time. The bridge stayed settled open.

**Found by** a model, reading the code.

**Cause.** A withdrawal ends a report of another boot only if it is provably later, or if the folder remembers that report.

**Fix.** After each saved withdrawal the agent asks a store for its own last reports on the fact, through `GET /v1/reported/fact`, and withdraws the all-clears in their own boots. The question is kept on disk until it is answered. Ending them in the verdict rule was considered: it would also end an all-clear made after the withdrawal, offline, in a later boot.

**Test.** `TestAWithdrawalEndsTheAllClearsThatItsFolderHasForgotten`, `TestATopicsWithdrawalEndsAnAllClearOfFormat1AfterFormat2`.

**Cost.** One more call for each withdrawal, 32 at a time, and one more route.
