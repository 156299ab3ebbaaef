# Retired former site's closure is missing unsaid

**What.** A former site whose keys had been retired confirmed a closure, and the network showed the bridge as clear.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The network does not look at what a machine with a retired key holds.

**Fix.** Not mended yet.

**Test.** `test/open/retired-former-sites-closure-is-missing-unsaid.py`, expected to fail.

**Cost.** None.
