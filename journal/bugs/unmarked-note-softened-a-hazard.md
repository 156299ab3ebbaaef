# A note of a lesser warning replaced a closure while a partner lagged

**What.** A crew closed a road under an old token, then noted that it was flooded 20 minutes before. The road was settled as flooded, in no queue.

**Found by** a model that reviewed a fix.

**Cause.** A warning went unmarked until every partner could read marks, and an unmarked report replaces its boot's lower numbers.

**Fix.** Such a note is marked if a graver report of its boot cannot be ordered against it. The graver one stays in sight. A partner that cannot read the note keeps the graver, and queues the fact.

**Test.** `compat` `TestAWarningIsMarkedOnlyOnceEveryPartnerCanReadIt`.

**Cost.** That partner does not weigh the note.

**Later.** A note that was saved first still slipped by. Every note is [now marked](../devices.md#partners), and that code is gone.
