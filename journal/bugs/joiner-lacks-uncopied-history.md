# A joiner gave all-clears without a leaver's history

**What.** A member left under a sharing rule, and its last reports never crossed. A later joiner lacked all that it had saved before the rule, and showed its closed roads as clear.

**Found by** a model, by reading.

**Cause.** Only the leaver can copy those logs into ones that the joiner may have. Nothing told the joiner that it had not.

**Fix.** Every fact is partial at the joiner until a member states that it holds the copies. The reports themselves still cannot come without the leaver, so `joiner-lacks-uncopied-history` stays open. A mark in the archive's label would have been simpler, but an earlier release would then fail to verify the file.

**Test.** `TestAJoinerCallsNothingClearUntilALeaversHistoryCanReachIt`.

**Cost.** The joiner is marked even if the leaver had saved nothing before its rule, or if only members on an earlier release took the copies.
