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

The narrowest exception was then tried in code: show the verdict with the news, if it is the only record beside the row, is provably later than every entry, and can free no risk. `TestARetryBesideARowAnswersNoHazard` got "open", unopposed and in no queue,
where the records give a contested closure. The property test failed at seed 30. Stores now keep a retry's stamp, but earlier releases did not, and their copies still cross. It was taken out.

A model that had not written this tried to refute it, by limiting the exception to origins on the present release. That fails too, by reasoning alone. A retry keeps its first stamp only if its writer holds the first try.
A try that reached one store before that store was cut off is in the summary that this store makes, while the retry was stamped anew elsewhere, and can lie outside that summary's cut.

## A ruling made with the link down reopens

A ruling now [names an entry by its likeness](bugs/a-ruling-on-a-summary-reopened.md). That leaves the entries whose grain had not provably ended by the picture point. The same witness may have said the same again within that grain,
after the summary was made, and the row would not differ by a byte. A name that fits the entry fits the restatement, which nobody saw. Rulings and repeated hazards are few, and [now have their ids](bugs/ruling-on-a-summarys-ruling-reopened.md). These ways were weighed by reasoning.

| Way | Why not |
| --- | --- |
| Send ids with the entries that are hazards | Every merge would pay 16 bytes for each, where a whole entry takes a few. |
| The store rules again when the records come, if they [match the mark](bugs/ruling-on-a-summary-is-refused-after-the-history.md) | The ruling would still not hold while the link is down. And a store would sign in an officer's name, hours later. |
| Match an entry by its grain, and a record by the picture point | The summary would then give an all-clear that the same records do not. |

So while a row has no ids, no fix is possible for a report of its last grain. Take two origins with one closure each. At the second, the crew says "closed" again after the summary was signed, within the same grain, and the link then drops. The importer holds the same bytes in both, and so saves the same ruling.
That ruling must hold at the first origin and reopen at the second. There the restatement has superseded the closure, and differs from it only in its number and exact stamp, neither of which is in the row. The fact is queued, as it should be where the answer cannot be known.
This proves nothing against summaries with an id for every hazard. Nobody has measured those, and partners on earlier releases would go on sending none.

A model that had not written this proof tried to refute it. It found that rulings, repeats and earlier eras could be told apart, and mended those. It found no way for the last grain.
