# Revoking an officer opened a bridge in silence

**What.** An officer ruled a bridge closed, and a later report said open. When the officer's lost tablet was revoked, the bridge was clear and in no queue.

**Found by** a model acting as a tester.

**Cause.** A revoked entry queued its fact only while fresh. That suits a report, which a later one answers, but no report answers a ruling of hazard.

**Fix.** A revoked ruling of warning queues the fact until another ruling overrules it, or its stated end has passed.

**Test.** `verdict` `testdata/rulings.txt`. The drill's model follows the rule.

**Cost.** The rule changed, within version 3. A revocation also queues the facts on which its officer had withdrawn such a ruling, since a thief may have done that.
