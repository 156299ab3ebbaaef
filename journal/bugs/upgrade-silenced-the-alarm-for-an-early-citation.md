# An upgrade silenced the alarm for an early citation

**Found by** a model, as a tester of the operator's tools. No release had this bug.

**How it showed.** Under `ef412895`, a report in a cut cited one that proved home-only, and `secret_exposed` was raised. The upgrade ended the alarm, while the report still waited to cross.

**Cause.** Recall changed the format of the notes about such reports, and read only the new one.

**Fix.** The earlier notes are read. They name a kind and no thing, so their reports cannot be recalled, and they raise the alarm as they did.

**Test.** `TestANoteFromBeforeRecallsStillRaisesItsAlarm`.

**Cost.** None. A citation that 0.4.0 saved has no note, and still crosses with no alarm.
