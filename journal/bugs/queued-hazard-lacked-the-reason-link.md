# A queued hazard lacked the reason `link`

**What.** A contested part under a whole with a graver hazard did not have the reason `link`.

**Found by** a model, in a workload of two agencies' own ids.

**Cause.** A fact that showed a hazard and was queued was not compared with its relatives.

**Fix.** It is.

**Test.** `TestAQueuedHazardOfAPartStillNamesAGraverOneOfItsWhole`.

**Cost.** Such a fact's rivals are now judged.
