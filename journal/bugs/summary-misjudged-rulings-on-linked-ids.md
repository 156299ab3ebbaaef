# A summary misjudged rulings on linked ids

**What.** A partner showed a bridge as ruled open, though that ruling had been overruled under its other id. Other rulings reopened.

**Found by** a model that tested the released program.

**Cause.** A row gives ids only to the entries that rulings under its own id name. The importer took every ruling of the origin's to be answered.

**Fix.** Each row is asked by itself whether it answers a ruling. A summary's ruling under any of some parted ids queues the fact under each.

**Test.** `TestOnASummaryARulingOnLinkedIDsHoldsOrSaysThatItMayNot`.

**Cost.** Such facts are queued until their records come. Summaries are no larger.
