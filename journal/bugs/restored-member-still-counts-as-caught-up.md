# A restored member still counted as caught up

**Found by.** A model acting as tester, on real processes.

**How it showed.** A member restored a backup from before a rule was widened. It lacked its partner's closure, and showed the bridge clear.

**Cause.** Its word that it had caught up outlived the data.

**Fix.** The end of a loss is stated to all members, and a word counts only if it names every such statement. The loss itself is a private document, so it could not decide a policy that partners and verifiers must work out too.

**Test.** `store` `TestWhatALostChangeMayHaveEndedIsNotTrustedAfterARestore`.

**Cost.** After a loss, each kind that was ever restricted is partial until the link is back. Meanwhile a partner on 0.3.0 has another policy version.
