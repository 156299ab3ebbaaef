# A dropped member kept the network degraded

**What.** After a crew was dropped, `entente health` paged for its link, the chat was told that the link was down, and the lag metric kept rising.

**Found by** a model that tested the released program.

**Cause.** `GET /v1/links`, which health, alerts, metrics and the console read, listed every network that had an import point.

**Fix.** It leaves out a former member, unless its last reports have yet to come. Answers still give its import point.

**Test.** `TestADroppedMemberHasNoLinkAndALaterOneNoPast`.

**Cost.** A program that read a former member's import point from `/v1/links` must read it from `/v1/status`.
