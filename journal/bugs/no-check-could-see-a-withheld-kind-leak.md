# Neither the simulation nor the fault drill could see a withheld kind leak

**What.** The simulation's rules were for kinds on which nobody reported, and the drill's rule gave its kind to every member.

**Found by** a model that reviewed the checks.

**Cause.** Both end by comparing all networks' holdings, which differ once a kind is withheld.

**Fix.** Each has a story of its own, in which one network withholds a kind that it reported on before and after the rule.

**Test.** `TestAWithheldKindUnderFaults`, which CI also runs with the mutations `no-withholding` and `no-sifting`, and the last step of `entente drill --faults`.

**Cost.** Some seconds of CI. In the drill that step meets a cut and a kill, and not the lanes of faults.
