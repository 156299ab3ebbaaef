# A list was a way to read a number

**What.** A source of the lowest level loaded ten guesses, and learnt another authority's home-only number from whether each was outweighed.

**Found by** a model acting as a tester.

**Cause.** `/v1/reported/feed` told any caller whether the verdict, or any claim, disagreed with its list.

**Fix.** A loader that is not credible, or from whom some claim is kept, learns only that a warning of its own is opposed by what is none. That much stays, or a closure could not be restated.

**Test.** The story "a list is no way to read a number" of `TestTheNewestListWins`.

**Cost.** Such a loader's other unchanged values are not restated.
