# A webhook on millions of hazards stopped all writes

**What.** With 3 million hazards standing, a webhook kept a store of 256 MiB short of memory. It saved no closure and sent no alert.

**Found by** a model that tested the released program.

**Cause.** Each look held every hazard, several times over. The account took 35 bytes a case, one message counted them all, and each step read the whole record of the last 32 messages. The store also [refused closures as soon as it was short](store-short-of-memory-refused-closures.md).

**Fix.** A look goes through as many partitions at a time as fit the budget. The account takes about 10 bytes a case. A message counts at most a million cases, and always names the most urgent of all. With 400,000, a new closure was still not named 85 s after the webhook was added. The record is read from the next message on, about 4 MiB at a time.

**Test.** `TestMoreNewsThanFitsAMessageIsToldInSeveralWithTheMostUrgentFirst`, `TestStandingsAreKeptAsAMapWouldKeepThem`, `TestNumberedRecordsComeAFewWholeNumbersAtATime`.

**Cost.** News of over a million cases comes in several messages. The account is still in memory, and still grows with the cases.
