# The console agrees with the picture

A model that tried the console as a user found pages that misled. Each has a test in Chromium, which failed on the former bundle.

## A bulk ruling buried a new closure

A tick remembered only its entry's count of inputs, and looked at that only beside a ruling. The count cannot serve anyway: a source that closes a bridge again replaces its own report.

| What a tick could hold | Result |
| --- | --- |
| The queue's `mark` | It has only the leading report, so a second witness changes nothing. It is also stored with what is put off. |
| A read of the fact, made at the tick | A thousand calls for "Select all". |
| The fact's digest, in each entry of the queue | Chosen. A row has it already. A linked row had dropped it, and now keeps it, for eight more bytes. |

An entry whose digest has changed is left out only if the officer chose the value. Its most cautious value heeds the new report anyway, and leaving those out too would make a bulk ruling useless on gauges that report every minute.

A batch was listed before it was sent, since its answer may be lost, and was never corrected. It is still listed first, and is then cut down to what may have been saved.

## A value that the treaty does not list

`collapsed` had the dot of any number. Marking whatever is queued would have missed a value that an officer has ruled, which is in no queue. So the store says `unlisted`. Widening `hazard=true` was rejected, since programs take its rows for hazards; the console's button asks for `may_be_hazard`.

## Merges and Alerts

Their rows are states of the past, which have no `clear`, `overdue` or name. Storing those would not help, since an all-clear goes on ageing while the page is open. So both pages read the listed facts as they are now, and use the picture's own marks while the fact still says the same. That costs one list by id for each hundred rows, every 15 s. The "before" columns still have no age.

## Totals

A total counts things, once for agreed ids, and only those with a place in its area. Its link listed facts, under every id, with all the unplaced. It now lists things in the total's way. No filter can say "where another fact is open", so a total with a condition has no such link.
A contested number that could not be read was summed as 0. Tallies now count what is `unsummed`.

## The map's notice

It lay over the map, where Fit puts the northernmost mark. More padding would fail for a notice of two lines, and after any drag. It now has a row of its own, and the map fits itself again when that row takes its room.

## A ruling that cannot come

The store knew that the partner withholds the kind, and nothing asked. The queue and the ruling's answer now say so, so the commands and the situation report do too.
