# An answer from the past named a member that had not joined

**What.** It listed an import point for that member, and called a kind partial for it.

**Found by** a model that tested the released program.

**Cause.** The past took its list of networks from the present.

**Fix.** It leaves out those that the documents of that time do not know.

**Test.** `TestADroppedMemberHasNoLinkAndALaterOneNoPast`.

**Cost.** None.
