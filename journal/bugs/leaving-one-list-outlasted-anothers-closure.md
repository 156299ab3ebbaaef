# Leaving one list outlasted another list's closure

**What.** A road left a body's list of works, whose `gone` value is open. Its list of closures, loaded next, had it closed since four hours before. It was settled as open for good.

**Found by** a model acting as a tester.

**Cause.** The `gone` value is dated by its list, and a row with its own time was never said again.

**Fix.** A warning that only such a leaving contradicts is said again, as of its list.

**Test.** In `TestNoMishapDropsAClosure`, "a thing that moves to the body's list of closures is closed".
