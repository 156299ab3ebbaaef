# A carried file took a third network's reports to a former member

**Found by.** A model acting as tester, on real processes.

**How it showed.** After Ostia was dropped, Norvale's `carry export ostia` held 100 reports that Tessaly had made since.

**Cause.** `Carry` treated former members as partners.

**Fix.** A former partner gets home's records and its own, and no third network's inventory. A former member with which home never signed gets no
file.

**Test.** `TestADroppedMembersReportsAreBackedUpAndItIsCarriedNobodyElses`.

**Cost.** None.
