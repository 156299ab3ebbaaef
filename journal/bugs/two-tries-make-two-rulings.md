# Two tries of one request made two rulings, if the fact changed between them

**What.** Two overlapping tries each saved a ruling, under one number, if the request had neither `seen` nor `weighed`, or the fact got its first home-only input between them. In that case a plain retry, after the first had been saved, also made a second ruling, or got a 409.

**Found by** a model acting as a tester; the plain retry by the model that fixed it.

**Cause.** What a ruling names and shares is part of its id, and comes from what its store finds.

**Fix.** A model had reasoned that no fix was possible without agreement, which the logs lack. But a save and a read behind the barrier are enough to build it: `query.Agree`. The tries of a request without `seen` agree on one plan, and each saves that under its own stamp. The question is the request, its author's earlier records on the fact, the treaty's version and the last loss. A retry also knows a first try that shared everything.

**Test.** `api` `TestOverlappingTriesOfOneRequestMakeOneRuling`, which found 40 second rulings in two runs of the old code, and `TestRulings/a_retry_after_a_home-only_input`; `query` `TestAllWhoPutOneQuestionGetOneAnswer`.

**Cost.** Such a ruling takes two more saves and reads, of its own partition, and leaves two private records of about its size. A try that failed may still decide what a much later one names, as if it had been saved.

**Across a new treaty or a loss.** Tries on either side of one put different questions, and after a loss a ruling cited it. A request with an id now leaves the treaty out of its question, and the loss out of a ruling of one part. `store` `TestTriesOnEitherSideOfANewTreatyMakeOneRuling` and `TestTriesOnEitherSideOfALossMakeOneRuling` each found two rulings before.

**What is left.** With no id, a retry has the bytes of a new decision in the same words, which a lost withdrawal must not end. With one, tries still differ if the loss took some of the fact's inputs, if the ruling has a home-only part as well, or if it has `seen` and the new treaty changes the version that it must state.
