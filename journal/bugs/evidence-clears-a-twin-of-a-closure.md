# A signed bundle cleared the twin of a closure

**Found by** a model acting as tester, on real processes.

**How it showed.** `/v1/fact` had a bridge queued for its closed twin. Its bundle verified as clear.

**Cause.** A bundle is judged from receipts, and never asked for twins. Nor did PROV.

**Fix.** Both ask `Reader.Doubts`, as a read of a fact does. The doubts are signed into the bundle, and `verify` applies them.

**Test.** `test/doubts` `TestEveryRouteTellsOfTwins`.

**Cost.** Format 3 of bundles, so that an older `verify` refuses one and does not clear it. Formats 1 and 2 still verify. One look for twins for each bundle; not measured.
