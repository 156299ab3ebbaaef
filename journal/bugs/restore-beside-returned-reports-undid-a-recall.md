# A restore beside returned reports undid a recall

**Found by** a model, as a tester of the operator's tools. It traced the cause too. No release had this bug.

**How it showed.** After a loss the partner returned what had crossed, and the operator restored a backup. A repeat that had been recalled was then shareable again, and a carried file took it to the partner.

**Cause.** A block that comes back from a partner has no positions, and so does any join with it. A block with no positions is taken to have crossed.

**Fix.** In home's own logs, pieces with positions are joined only to others that have them.

**Test.** `TestARecordCanStillBeRecalledBesideOnesThatAPartnerHasReturned`.

**Cost.** After a loss, a log keeps one more block for each edge between returned and other records.
