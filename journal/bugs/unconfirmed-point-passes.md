# An import point passed a report that only an absent store held

**What.** One store came back on an old disk while the only other holder of a closure was away. Answers at home said `unconfirmed`, but the partner's import point passed the closure, by link, by relay and by drive.

**Found by** a model, while it added the label.

**Cause.** The barrier of a watch threw away the outcome that labels a read, and inventories and a leaver's lists never looked at it.

**Fix.** An unconfirmed partition, or one in which a loss is suspected, gives no point. A watch goes on offering it, and names it in its shortfall, so the importer tries other replicas ever less often. To give no time at all would have had it open a new watch every five seconds. An inventory is silent on the partition, and a carried file with such a note loads with no error.

**Test.** `TestAnUnconfirmedNetworkHoldsItsImportPoint` and `TestAnUnconfirmedLeaverGivesNoLastPoint`. The simulation no longer excuses such a point.

**Cost.** If a store restarts while another is dead, the network's import point stands at its partners until the dead one returns or is replaced, even if nothing was lost. The partners raise `import_stalled`. Reports cross meanwhile, but a backlog gets no summary. A partner on an earlier release loads a file that was written then, and wrongly says that it lacks records.
