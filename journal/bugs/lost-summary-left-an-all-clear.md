# A summary that ended without its records left an all-clear

**What.** A bridge showed closed or queued on a partner's summary. The partner lost its disks, and the bridge became clear, in no queue. That happened if a crew had closed it again after a ruling of open, if such a ruling had been withdrawn, and if the closure had been kept at home, so that only its notice was in the summary.

**Found by** a model acting as a tester, on real processes.

**Cause.** A warning left no doubt if a like record of its witness was held, even one that a ruling had ended. Entries with no value left none at all.

**Fix.** Each such fact is judged on the records alone, and compared with what the summary shows. If it would be less cautious, a record bears out nothing, and entries with no value leave doubts too. A record must also end in its entry's grain.

**Test.** `summarysync` `TestTheEndOfASummaryWithoutItsRecordsEasesNothingUnseen`, which is seeded. It failed on 9 of its 400 seeds before.

**Cost.** A forsaken summary's facts with warnings are judged once more, in memory.
