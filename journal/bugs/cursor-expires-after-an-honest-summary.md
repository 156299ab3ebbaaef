# A cursor of the change feed expired after an honest summary

**What.** A follower that was away while a summary ended, and the stores restarted, got a 410 though nothing was lost. A cursor is promised never to expire, and the audit's follower had been made to accept it.

**Found by** a model that reviewed the changed checks against the promises.

**Cause.** [The guard against invented facts](follower-keeps-an-invented-fact.md) took every summary that a picture had not seen for a false one.

**Fix.** A summary that its records bear out has no fact that they lack. So the follower goes on, and its cursor remembers that. A store that finds a summary false or unproven says so in a statement, which every store of its network keeps.
Only then does such a cursor get a 410. The audit accepts none again.

**Test.** `TestACursorOutlastsAnHonestSummaryAndARestart`, `TestAFollowerThatWentOnIsToldOfALieFoundLater`.

**Cost.** Such a follower holds an invented fact until the comparison. The statement names no summary, so that a liar cannot fill the documents: once one has failed, that network treats later ones as it did before.
