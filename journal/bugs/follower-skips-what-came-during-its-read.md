# A follower skipped what came during its read

**What.** A follower that moved to another replica never got 36 changes, and kept some queued facts as clear.

**Found by** the audit, on a crowded machine.

**Cause.** Lists had begun to hold their rows before they ask after twins. The feed's bookmark was still taken later, and so named records that those rows lacked. This was found by reading; the failing run was not replayed.

**Fix.** The bookmark leaves out what came after the rows were held.

**Test.** `TestABookmarkNamesNoRecordThatCameAfterItsRowsWereHeld`.

**Cost.** No format changed, and nothing is refused that was answered. Its speed was not measured.
