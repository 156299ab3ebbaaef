# Another series ended a warning in two steps

**What.** A flood notice closed a bridge. Works notices then closed and opened it, and it was settled open, in no queue.

**Found by** a model acting as a tester of that day's changes to the rule.

**Cause.** A warning of any series could end the flood's, even one that was itself ended.

**Fix.** Only a warning that its own series leaves takes the place of another.

**Test.** `TestAnEndedWarningEndsNoneOfAnotherSeries`.

**Cost.** Each series must end its own warning.
