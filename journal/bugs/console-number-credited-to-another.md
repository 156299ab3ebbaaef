# A number was credited to an authority that reported another

**What.** With 40 and 44 reported, within tolerance, 44 was shown beside the authority of the 40. Lists and exports had the same.

**Found by** a model acting as a tester, in Chromium.

**Cause.** The leading input was the weightiest that supports the value, and a number supports any within tolerance.

**Fix.** It is the first that reports the very value.

**Test.** `TestTheLeadingInputReportsTheVeryNumberShown`, and in a browser `TestANumberIsShownBesideTheAuthorityThatReportedIt`.

**Cost.** None.
