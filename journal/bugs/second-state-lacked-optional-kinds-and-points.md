# A crew's reports and import points did not cross in its second state

**What.** A crew's report on a kind that was optional in its first state never reached the second, where its import point stayed null. And the crew got no import point for a member behind its new hub.

**Found by** a model that tested the released program.

**Cause.** The lane of that kind was mixed under the second treaty, but with no rule and no optional kind the copier never ran. And the hub ended the whole stream of inventories when the crew asked about its former partner, whom the hub did not know.

**Fix.** A network that has left a treaty with optional kinds copies those lanes. The hub passes over a subject that it does not know.

**Test.** `TestACrewsReportsAndImportPointsCrossInItsSecondState`.

**Cost.** Such a crew stores those reports twice.
