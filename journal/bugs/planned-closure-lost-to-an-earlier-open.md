# A planned closure lost to what a crew saw before it began

**What.** A closure from 14:00 was in force at 15:00, and the road was clear by a report of 12:00.

**Found by** a model that tested the released programs from outside.

**Cause.** It was stamped at its list's or row's time, and its start went no further than the mapping.

**Fix.** It is confirmed as of the latest that it can have begun.

**Test.** `TestAListLeansToCaution`, `TestTimeBringsAListedClosureBack`.

**Cost.** A start with no offset may lie up to 12 hours after its reading in UTC, so a crew's "open" until then is queued by the next list.
