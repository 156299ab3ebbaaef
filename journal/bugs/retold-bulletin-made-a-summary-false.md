# An honest summary with a bulletin that was told again was called false

**Found by** a model acting as tester, in a recorded load of three networks.

**How it showed.** A desk told closed, open and closed under one name. After a revocation and a restart in the merge, `summary_false` paged.

**Cause.** A summary has a telling that is taken back as a first-hand entry, which earlier releases can read. The search for invented entries looked only for a first-hand record.

**Fix.** A telling accounts for a first-hand entry too.

**Test.** `TestABulletinThatIsToldAgainIsNoInvention`. **Cost.** That search alone does not notice a summary that passes its source's telling off as first-hand.
