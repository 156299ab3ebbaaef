# A column headed "part of" joined a segment with its road

**What.** Both networks loaded a crosswalk headed `segment,part_of`. Its pairs were linked as the same, so a segment's "open" ended its road's closure.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** Unless the other column was `thing`, the file was read as any two columns.

**Fix.** Of two columns, one that is headed "part of" in any spelling has the wholes.

**Test.** `TestAColumnThatIsHeadedPartOfHasTheWholesInAnySpellingOrPlace`.

**Cost.** None.
