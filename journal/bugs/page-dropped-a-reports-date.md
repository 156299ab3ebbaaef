# The JavaScript client sent an old report as new

**What.** A page gave yesterday's "open" with its `observed_at`. It was sent as seen just now, and ended today's closure.

**Found by** a model that tested the released programs from outside.

**Cause.** The outbox overwrote the field with its own clock.

**Fix.** It keeps the date, and sets `dated`.

**Test.** `TestTheJavaScriptClientKeepsAReportsOwnDate`.

**Cost.** None.
