# A waiting closure could never be sent once its token had expired

**Found by** a model, as tester.

**How it showed.** A crew's shift ended while the provider was out of reach, or an officer's token from `--for` expired. The name could get no other token, and the agent sends under no other name.

**Cause.** Nobody else is given the token of an officer, or of a person who signs on.

**Fix.** An enrolment of such a name, with its authority and level and a deadline, gives a token that can only report. It reads no facts, and makes no ruling or link. The audit log says so.

**Test.** `TestAnOperatorCanLetAnOfficersWaitingReportsBeSent`.

**Cost.** An operator can have reports made under a person's name, which only the audit log tells from theirs. A token's deadline may be followed by a mark.
