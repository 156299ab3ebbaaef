# A dropped member was not told how to join again

**What.** Signing the treaty that took it back gave "its parent is not known here", or advice for joining other networks.

**Found by** a model acting as a tester, as a lead.

**Cause.** Its old treaty stays in force at home until it signs the version that dropped it, and no refusal said so.

**Fix.** They name `treaty adopt`, and then that version.

**Test.** `TestADroppedMemberIsToldHowToRejoin`.

**Cost.** None.
