# A value that did not fit set a hazard aside, in no queue

**What.** A second crew's "clsoed", or a gauge's -999, came 20 minutes after a closure or a flood. The fact was settled on it, with no hazard and no rank.

**Found by** a model acting as a tester, on running programs.

**Cause.** Any credible report that is later by more than the window sets older ones aside, whatever it says.

**Fix.** A fact that a credible claim settles on such a value is queued, as `unsure-hazard`. Keeping the hazard counted would need every claim's value to be read before any goes cold; that was not built.

**Test.** `verdict` `TestAValueThatDoesNotFitEndsNoHazardInSilence`. The drill's model follows the rule.

**Cost.** The rule changed, within version 3. Such a fact is queued even if it never had a hazard.
