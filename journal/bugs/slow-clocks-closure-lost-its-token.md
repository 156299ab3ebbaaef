# A slow clock's closure lost to an old all-clear

**What.** A volunteer whose clock was 30 s slow sent a closure with a fresh token, `observed_at` and no `sent_at`. The road showed a six-hour-old "open", and was queued. No release had this fault.

**Found by** a model acting as a tester, on running networks.

**Cause.** [An earlier fix](fresh-token-on-a-held-report.md) took any reading of over 10 s before the token for a report that had been held.

**Fix.** That fix is undone for a warning whose reading is within an hour of its token. It stays for all other values, where the old bug was a false all-clear.

**Test.** `TestASlowClocksWarningKeepsItsToken`.

**Cost.** A warning that was held for under an hour, and sent under a newer token with no `sent_at`, again looks that much newer.
