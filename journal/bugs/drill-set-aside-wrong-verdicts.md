# The drill could set a wrong verdict aside

**Found by** a model that compared the checkers with those of 0.4.0.

**How it showed.** By reading. If a network crossed, or stated lost time, while it was being checked, the drill checked it again, up to three times, and kept only the last pass's wrong verdicts. A false all-clear in the first pass was then only printed.

**Cause.** The model had one order of eras for a whole pass, so an answer under a later order could differ from it rightly.

**Fix.** There is one pass. Each verdict is compared with the model under the order of its own policy version, which the checker learns from a read between two equal lists of crossings. Claims of order are tested under the order before the pass, and under the one after it.

Two smaller easings went with it. A mutation counts as noticed only by a seed that passes without it. A call in the rolling upgrade may take three seconds at most, however slow the partner's calls are, and that test runs alone.

**Test.** `TestEachVerdictIsJudgedUnderTheOrderThatItWasGivenUnder` puts two crossings before every pair of calls.

**Cost.** Three more calls for each policy version and checker, and one more run of a seed for each mutation.
