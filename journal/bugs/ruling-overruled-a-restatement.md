# A ruling on a summary could overrule a closure that its author never saw

**What.** An officer rules "open" on a summary's entry "crew says closed", which may be hours old. While the ruling waits for the records, the crew's newer "closed"
arrives. The ruling named that report, and the bridge was settled open.

**Found by** reading the code. An attempt on whole networks missed the window: the report came before the ruling, which was rightly refused.

**Cause.** An entry has no id, so it was matched to a record by source, witness and value alone.

**Fix.** The record must also be of the entry's era, and end no later. An entry's bounds are rounded to the grain, so a restatement within the same 64 s is still taken for it.
