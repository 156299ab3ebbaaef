# A loaded export dropped a closure for another series' bulletin

**What.** A desk told a flood notice of closed, and then a works notice of open. Where its observations were loaded, the fact was open and in no queue.

**Found by** a model acting as a tester.

**Cause.** Only each witness's last row was weighed, though a telling ends neither its teller's own report nor another series.

**Fix.** The importer reads an observation's `bulletin`. A row is passed over only for its witness's later row that is no earlier in the same series.

**Test.** In `TestEditsOfExports`, "a closure that its source's later bulletin does not end".

**Cost.** A warning that another teller's bulletin has ended still queues its fact where the export is loaded.
