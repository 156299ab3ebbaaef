# A former site moved a partner's import point past saved closures

**What.** A site that had been given up came back with its gateway. The partner's import point ran up to 40 s past closures that the new site had confirmed, with no alarm.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Each site told the partner that its own map was in force, and the partner took the word of whichever had spoken last.

**Fix.** A partner cannot tell which is real, so it moves no import point for 3 minutes after a network goes back to an earlier map. If that recurs it raises `network_copied`. To have the lower map give way would let a copy shut out the real network.

**Test.** `TestNoImportPointPassesAReportWhileANetworkHasTwoSites`.

**Cost.** A network that really starts again on earlier stores has its import point held for 3 minutes. Its reports cross meanwhile. While both sites are linked, reports cross only in their site's turns. [Two gaps](two-sites-hold-had-gaps.md) were closed later.
