# What a summary cannot know

Three known issues of summaries stay open. A model looked at each again.

## A false summary is believed until its history comes

No fix is possible while a summary stands in for records. The origin signs both, so a summary that leaves out a closure is, byte for byte, the honest summary of an origin that never had it.
Only the records tell them apart. An origin that means harm could as well keep the closure out of its log. What can be done is to find it out afterwards, which now
[covers another policy](bugs/silence-under-another-policy.md) too.

## Harmless news waits for its patch

A report that arrives beside a row may be news, or a retry of something that the row has replaced. `TestARowCannotTellNewsFromARetry` builds both histories. The summary and the late record are the same in each,
and the records give "open" in one and "closed" in the other. So no importer can show the all-clear without more bytes in every row: ids, which [would quadruple the summary](summary-is-right.md#a-record-beside-a-row).

That holds as well for a report that came after the summary was asked for, and counted until it stood. It counted only because the closure had yet to cross.

## A ruling made with the link down reopens

A ruling names reports by their ids, an entry has none, and with the link down none can be had. The ruling is saved with a warning, and the fact keeps its hazard and its place in the queue.
This is not shown to be impossible. These ways were weighed by reasoning, and none was built.

| Way | Why not |
| --- | --- |
| Send ids with the entries that are hazards | Every merge would pay 16 bytes for each, where a whole entry takes a few. |
| The store rules again when the records come, if they [match the mark](bugs/ruling-on-a-summary-is-refused-after-the-history.md) | The ruling would still not hold while the link is down. And a store would sign in an officer's name, hours later. |
| Let a ruling name an entry by a hash of what it says and its grain | It would work for entries whose grain ended before the picture point. It changes the verdict rule, the asks, the frozen claims and the drill's model of the rule. |
