# A revocation or a treaty opened what routine sources had closed

**What.** A caller's closure contested another's all-clear. Revoking the caller, or giving the other more weight, left the bridge settled open, in no queue.

**Found by** a model that reviewed the rule.

**Cause.** Both reasons looked only at credible claims, though a lesser one can decide what is shown.

**Fix.** A fact is queued if it would show a hazard with the revoked hazards counted, or did so under an earlier treaty, unless it is ruled.

**Test.** `verdict` `TestRevokingARoutineSourceOpensNothingInSilence`, `TestALooserTreatyQueuesWhatNoCredibleReportHadClosed`.

**Cost.** A fact with such a revoked hazard is weighed twice. Those that a vandal had closed stay queued until a ruling or a later report.
