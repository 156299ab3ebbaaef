# The upgrade brought back an imported warning

**What.** The importer of `46fe55e` loaded "full" with a stated time, then "open" with none. After the upgrade the shelter was full until the next list.

**Found by** a model acting as a tester of that day's changes to the rule.

**Cause.** The two names are of different families, so the second could not end the first.

**Fix.** A `loaded-` name ends an edition of its folder that it is provably later than. The reverse does not hold, since an old edition may be told late.

**Test.** `TestAnEarlierImportersUndatedListEndsItsDatedWarning`.

**Cost.** None known.
