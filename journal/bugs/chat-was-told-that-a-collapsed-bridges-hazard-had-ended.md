# The chat was told that a collapsed bridge's hazard had ended

**Found by** a model, as a tester.

**How it showed.** A closed bridge was reported `collapsed`, a word that the treaty does not list, and the message said "Hazard ended". A bridge that went from open to collapsed gave no message. The situation report left such facts out too.

**Cause.** Webhooks and the report followed `hazard`, and the console `may_be_hazard`.

**Fix.** All follow `may_be_hazard`. A fact that leaves with no value, or queued, is said to be not known to be safe.
That filter had to be mended first, or every date and every expired weather alert would have been a standing alert: a time that fits its attribute, and the words with which the importer ends a public alert, are no longer unlisted. That is in the picture, and not in the example treaty, so that it holds under treaties that are already signed.

A tester broke the first fix in two ways. A closure after an unlisted word was no news, so a hazard now ranks a tier above such a word. And 250 such words crowded three closures out of the report, which now lists them apart.

**Test.** `TestAHazardIsCalledEndedOnlyForAHarmlessValue`.

**Cost.** A hook on hazards tells once of each hazard and unlisted value that stands at the upgrade. The report goes through the facts once more. The change feed's `on=cleared` still follows `hazard`, which is a known issue.
