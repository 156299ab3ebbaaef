# A restart of a second made every all-clear overdue

**What.** After two of three stores were down for a second, all of their network's all-clears were overdue at home, and clear at the partner.

**Found by** the recorded load of release 0.3.0, which a model ran.

**Cause.** A member's clock was an offset that died with its process, so the next era was only "later".

**Fix.** Each store saves what its machine's counter read at a time in the era. If most of the old committee stayed up and agree, an ordinary home crossing relates the two eras. It spans any later reckoning too, since two machines that one host froze would agree. I did not resume the old era from the counters: two clocks that were both behind would then stamp reports before earlier ones. The founder publishes the crossing before it enters the era, or the tokens of waiting reports would prove nothing.

**Test.** `TestAGapIsMeasuredOnlyWhereMostCountersRanOnAndAgree`, and `TestRandomFaultsOnMachinesThatStayUp`, which checks every order against true time.

**Cost.** Founding an era after a stop takes up to 0.3 s longer. The time file has one more field, which earlier releases ignore. They saved no counter, so the gap of an upgrade from one is still unknown.
