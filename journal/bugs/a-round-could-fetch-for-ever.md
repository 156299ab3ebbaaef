# A round could fetch for ever

**What.** A round passes over its groups and fetches what they lack, until they lack nothing. Nothing ended that if fetching did not help, and the round holds turns that every list and status needs.

**Found by** a model that reviewed the code. No way to bring it about is known.

**Cause.** The loop had no bound, and a round outlasts its readers' deadlines. Now that its steps keep callers waiting, they would not have given up either.

**Fix.** A round fails once its passes have lacked the same set of copies 17 times. The next round begins afresh.

**Test.** `TestARoundEndsIfItsPassesKeepLackingTheSameCopies`, which tests the count alone.

**Cost.** Each id that is lacking is hashed once more.
