# A new closure was taken for a retry

**What.** `entente rule ... closed --seen MARK` printed "saved" and saved nothing, when the mark was stale and an overruled ruling of the author's had the same words. The bridge stayed open.

**Found by** a model acting as a tester, on running networks.

**Cause.** With a stale mark nothing is weighed, so any like ruling passed for the first try.

**Fix.** A ruling cites the mark on which it was made, so the mark is part of its id. And only a record that still holds answers a retry.

**Test.** `TestRulings`, under "retries".

**Cost.** 27 bytes in each ruling that is made with `seen`. A retry of such a ruling across the upgrade gets a 409.
