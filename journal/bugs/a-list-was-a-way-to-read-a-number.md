# A list was a way to read a number

**What.** A source of the lowest level loaded ten guesses, and learnt another authority's home-only number from whether each was outweighed.

**Found by** a model acting as a tester.

**Cause.** `/v1/reported/feed` told any caller whether the verdict, or any claim, disagreed with its list.

**Fix.** A loader that is not credible, or from whom some claim is kept, learns of a number only that it is no warning, where its own is one. Whether a status disagrees is still told, or none could be restated.

**Test.** The story "a list is no way to read a number" of `TestTheNewestListWins`.

**Cost.** Such a loader's other unchanged numbers are not restated.

**Since.** A loader is now told nothing of other witnesses. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
