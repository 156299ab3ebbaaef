# A broken copy hid a whole backup

**Found by** a model acting as a tester, on the real program.

**How it showed.** With `monday.part` beside a whole chain, `verify` and every `restore` failed.

**Cause.** The folder's files were kept by their ids, one for each, and the last name won.

**Fix.** All copies are kept. A whole one is taken, or else all of them are loaded.

**Test.** `TestNoFaultOfOneBackupCostsWhatAnotherHas`.

**Cost.** Copies are read once more.
