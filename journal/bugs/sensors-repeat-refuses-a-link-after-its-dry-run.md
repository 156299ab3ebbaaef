# A sensor's repeat refuses a link after its dry run

**What.** A link that would open a fact is refused if any report on it has come since the dry run, even a sensor's repeat.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The digest of what was shown covers every input, and not only those against the value that would be shown.

**Fix.** Not mended yet.

**Test.** `test/open/sensors-repeat-refuses-a-link-after-its-dry-run.py`, expected to fail.

**Cost.** None.
