# A crosswalk pushed every act out of the audit log

**Found by** a model, as a tester of the fix that made the log name what a change was about. No release had this bug.

**How it showed.** A source loaded two million pairs, and an earlier revocation was gone from `entente audit`.

**Cause.** Each call's line named up to 1,000 pairs, and the log of acts keeps its last 56 MiB.

**Fix.** A line names ten pairs, and counts the rest.

**Test.** `TestTheAuditLogSaysWhatEachChangeWasAbout`.

**Cost.** The other pairs must be read from their signed records. Acts are still not throttled, so very many calls can fill the log.
