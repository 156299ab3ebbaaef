# Errors and headers of a crosswalk were taken for ids

**What.** Every row with `#N/A` or `NA` became one bridge. A mapping's crosswalk saved a closure under `#N/A`. A first pair such as `1,TG-1` was dropped as a header.

**Found by** a model that tested the released programs from outside.

**Cause.** Neither reader had the checks of an import's ids, and the header was guessed from its digits alone.

**Fix.** The checks are in package `table`, for all three. An id in several rows must have reports. A first row is compared with those below, and is named if it is taken for a header.

**Test.** `TestWhatIsNoIDIsNotLinked`, `TestAnUnknownWordInSeveralRowsJoinsNothing`, `TestAPairIsToldFromAHeader`, `TestAMappingsCrosswalkGivesNoNameThatIsNone`.

**Cost.** A true id such as `0` or `7.0` needs `same add`, or its kind before it.
