# A source that was revoked under an alias

A recorded load showed one fact with the same inputs and policy version in two networks, and a source revoked in only one. That lasted a second.

A revocation has two steps: one at home, and then one for partners, which gives the name if any report of it may cross, and otherwise an alias. The caller asks the whole network which.
But any store takes the second step if it finds it missing, and here the caller was waiting for a paused store's lease. That store went by its own packed records, which lacked a report of the last second, and signed the alias.

`TestASourceWhoseReportHasJustCrossedIsNeverRevokedUnderAnAlias` takes only the first step. On the old code it failed with three stores and with five, and some partner had not been told the name after a minute, since a quiet store had yet to pack the report.
Now whichever store takes the second step asks the network first. It asks only while no alias is signed, so an idle store makes no call.

My first guess was that the caller's own question had been answered by a stale replica. It is asked of a majority first, and the record's times showed the alias a second before the caller had finished.

If no replica that has the report answers, the alias is still signed, and the name follows once such a store has packed the report.
