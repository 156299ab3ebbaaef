# The feed missed a new hazard

**Found by** a model acting as tester, on real processes.

**How it showed.** A treaty lowered `hazard_at`. A list marked the hazard, and a follower never heard.

**Cause.** A verdict's hash left out its hazard and its concern.

**Fix.** It covers both.

**Test.** `query` `TestATreatyThatOnlyMakesAValueAHazardIsNews`.

**Cost.** Every `inputs_digest` and `picture_digest` changes once, with the rule's version.
