# A ruling left an ended doubt queued

**What.** About one random fact in 100,000 stayed queued for `earlier-treaty` after a ruling that named every input.

**Found by** a model, with seed 97008 of `TestRulingsCanClearAnyQueue`.

**Cause.** A doubt had ended under the treaty in force, and still held under an earlier one, under which the ruling did not settle the fact. The rule asked only of open doubts whether a ruling named them.

**Fix.** It asks that of ended ones too.

**Test.** The last scenario of `internal/model/verdict/testdata/doubts.txt`.

**Cost.** None.
