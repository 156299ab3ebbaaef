# The next shift's withdrawal of a shared listing stayed at home

**What.** The partner kept a shelter open, and each import failed.

**Found by** a model that tested the released programs from outside.

**Cause.** The store asked whether the loader's own claims were all home-only. But a listing withdraws its feed's, whoever loaded them.

**Fix.** It asks that of the feed.

**Test.** `TestAListLeansToCaution`.

**Cost.** None.
