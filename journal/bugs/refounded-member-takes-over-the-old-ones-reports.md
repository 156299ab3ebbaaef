# A member that was founded again took over the old one's reports

**Found by.** A model acting as tester, on real processes.

**How it showed.** A second Tessaly joined. The first one's revoked source counted again, and its seals no longer verified.

**Cause.** Records and revocations go by the name alone, and only the parent treaty's keys were compared.

**Fix.** Nobody signs a draft that gives a name of any ancestor, or of its own history, another key. A network where this has happened already is not
mended: the name stays with its last key.

**Test.** `TestANameNeverPassesToAnotherRootKey`.

**Cost.** A network that is founded again needs a new name.
