# An all-clear that had ended came back

**What.** A ruling of "open for an hour" was ended a day later by a passer-by's report. When he withdrew that, spoke again with no time token, or was revoked, the ruling settled the fact again.

**Found by** a model acting as a tester, on real processes.

**Cause.** Only counted claims could show that time had passed, and only by their earliest bounds.

**Fix.** For a ruling that is no warning, the latest bound of any live report or bulletin shows it too. Replaced reports would have done as well, but a summary does not have them, and their replacement is no earlier in arriving.

**Test.** The end of `testdata/rulings.txt`, and the drill's model.

**Cost.** A report of unknown age now ends such a ruling.
