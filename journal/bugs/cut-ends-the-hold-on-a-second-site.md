# A cut ended the hold on a second site

**Found by** a model acting as a tester, on the real programs.

**How it showed.** After 80 s of a cut, a drive moved the import point past 20 closures that a second site had confirmed.

**Cause.** A sighting lapsed a minute after the last dial, whether or not anything could dial.

**Fix.** It stands while there is no link to that network, until a takeover follows it. A drive can bring that.

**Test.** `TestACutDoesNotEndTheHoldOnASecondSite`.

**Cost.** No drive moves the point in such a cut without a takeover. A second site whose own line is cut, while the first has a link, still looks like one that is switched off.
