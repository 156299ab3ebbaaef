# A renamed area stopped a webhook's alerts

**What.** Once one of a webhook's areas was renamed or removed, it told of nothing, even in its other areas.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** Each look resolved the names afresh, and one unknown name refused the whole list.

**Fix.** A hook goes by the last boundary of a name that has gone, which the logs still hold. If a loss took that too, it tells of every area. Its messages and the list of webhooks say so.

**Test.** `TestAHookOutlivesItsAreasName`.

**Cost.** No format changed, and nothing is refused that was answered.
