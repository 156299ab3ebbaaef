# A leaver's last reports showed no backlog

**Found by** a model, by reading.

**How it showed.** The backlog was 0 while they crossed.

**Cause.** Only watches were counted.

**Fix.** The stream's label counts what is owed. The store that fetches it shows what is left.

**Test.** `TestALeaversLastReportsShowAsABacklog`.

**Cost.** Two optional fields in an archive's label. A leaver on an earlier release gives no count.
