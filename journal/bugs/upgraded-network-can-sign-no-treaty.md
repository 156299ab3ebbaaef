# An upgraded network could sign no treaty

**Found by.** A model acting as tester, on real processes.

**How it showed.** A member had been founded again under its name, as an earlier release allowed. After the upgrade every draft was refused.

**Cause.** The check of names compared a draft's ancestors with each other.

**Fix.** The draft and the signer's own members are compared with the last key that each name had.

**Test.** `TestANameThatAnEarlierReleaseGaveToAnotherKeyStaysWithIt`.

**Cost.** None.
