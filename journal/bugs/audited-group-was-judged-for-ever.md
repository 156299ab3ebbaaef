# An audited group was judged for ever

**What.** After a merge of linked ids, idle stores judged one busy group every two seconds, and `groups_due` never ended.

**Found by** a model that studied the real storm. Another, acting as a tester, showed it on two ids.

**Cause.** Where imported blocks overlap, an audit can give a layer other labels. It kept the layer's serial number, so no courier heard of them, and guests kept the old ones. A busy id that is read in place then never matched its guest.

**Fix.** Layers that an audit rebuilds get a new serial number if the sum of their labels has changed. A new number for every audit was the other option. It would have each audit tell every courier of every id.

**Test.** `TestWhoeverFollowsAPartitionHearsOfLabelsThatAnAuditChanges`.

**Cost.** The groups of such a partition are looked at once more. That audit takes the rebuilt layers for news, so it mends a wrong verdict on their facts without an alarm. It still compares their claims.
