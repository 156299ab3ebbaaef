# One trickling source kept devices out of a store

**What.** One token opened every connection that a store allows, and sent a byte a second on each. No other device got in.

**Found by** a model acting as a tester.

**Cause.** A full store hung up on the newcomer, and counted no connections by source.

**Fix.** Requests under way are counted by source. If under an eighth of the connections are idle, a full store hangs up on the newest request of the source that has the most, if that has over four. Cutting the newest lets its older uploads end, so they do not [cut each other off](slow-uploads-cut-each-other-off.md).

**Test.** `TestSourcesThatTrickleOnEveryConnectionKeepNobodyOut`.

**Cost.** A lock for each authorized request. Hundreds of stolen tokens with four requests each can still fill a small store.
