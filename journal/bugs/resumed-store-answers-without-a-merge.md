# A store that had missed a merge answered without it

**What.** For about a second after a paused store resumed, its default reads could lack a partner's backlog that the other replicas had already shown. The answers carried its own, older import point.

**Found by** a model, reading the code after a drill with `--pause-store` failed its check.

**Cause.** A read does not wait for a backlog that is on its way. That was taken to be so whenever the store was in a rush, and copying from its peers is a rush too.

**Fix.** A backlog counts as on its way only while a pass of its partition is under way here, and its importer is still waiting for that. Otherwise the read fetches it, or goes to another replica.

**Test.** `TestAStoreThatMissedABacklogDoesNotAnswerWithoutIt`. The drill's own failure was not reproduced.
