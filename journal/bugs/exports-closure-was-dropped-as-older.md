# A closure in a loaded export was dropped as older

**What.** A partner's second export had a bridge closed, by a report seen just before the first export's "open". The fact stayed settled as open.

**Found by** a model acting as a tester.

**Cause.** One repeat was kept for a fact, by a time that orders nothing between witnesses.

**Fix.** A graver warning is repeated whatever its time, if it is its source's last word in the file.

**Test.** "a closure that another witness saw a little earlier", in `TestEditsOfExports`.

**Cost.** An old export's closure queues a fact whose original is not held.
