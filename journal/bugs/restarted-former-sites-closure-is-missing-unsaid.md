# Restarted former site's closure is missing unsaid

**What.** If a former site confirms a closure after the network's restore, and is then restarted, the network does not say that it lacks it.

**Found by** a model acting as a tester, on the real programs.

**Cause.** `searchAmong` excuses every earlier log whose life began before the declared loss, though it may have grown since.

**Fix.** Not mended yet.

**Test.** `test/open/restarted-former-sites-closure-is-missing-unsaid.py`, expected to fail.

**Cost.** None.
