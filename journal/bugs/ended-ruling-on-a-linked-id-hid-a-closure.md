# A ruling for an hour, under a linked id, hid a listed closure for good

**What.** The list was loaded again hours later, and the ruling still settled the fact.

**Found by** a model that tested the released programs from outside.

**Cause.** The recall saw only the rulings under the list's own id.

**Fix.** It reads the agreed ids.

**Test.** `TestTimeBringsAListedClosureBack`.

**Cost.** None.
