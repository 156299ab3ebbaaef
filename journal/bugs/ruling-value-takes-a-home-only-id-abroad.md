# A ruling's value took a home-only id abroad

**What.** The id of a home-only report crossed in a ruling's text value. An id gives its report away in a few hundred guesses.

**Found by** a model acting as a tester, on running networks.

**Cause.** Only the reason was searched for ids.

**Fix.** The value is too.

**Test.** `TestRulings`, under "ids in values".

**Cost.** None.
