# No ruling cleared a twin's doubt

**What.** Of two roads whose names differ only in capitals, the open one stayed in the queue for as long as the other was closed, whatever an officer ruled.

**Found by** a model, which listed it as a known issue.

**Cause.** A ruling could name only its own fact's inputs, so nothing showed that its author had seen the twin's.

**Fix.** `weighed` may list a twin's inputs. A read drops the doubt while every ruling that settles the fact names all of them. That is worked out apart for the shareable reports, so exports and counts agree with a partner's. A mark in `seen` was not made to cover twins: an officer would then lift a twin's closure without having read it.

**Test.** `TestOnlyARulingThatWeighsATwinEndsItsDoubt`, through every route.

**Cost.** One more round of reads where a ruled fact has a twin in danger. Any new input of the twin queues the fact again. It takes `entente rule --weighed` or the API: the console does not show a twin's reports.
