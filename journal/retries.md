# A retry that is not appended

## The problem

A device whose answer was lost sends its batch again. Each copy has the same id and a fresh stamp, and release 0.1.0 appended them all. Once in a log a copy
is packed, sealed, sent, verified and judged like any record. On the field workload 31% of what crossed the link was copies.

## The first rule, and what broke it

The plan was to skip a retry if a copy with its id is on a majority, that copy's stamp lies within the retry's, and that boot has since said nothing on
the fact. The last clause was for a device that restarts its numbering: its new "closed" has the id of its old one, and only its later arrival shows that
it follows the "open" between them.

We tried to break each clause before building anything.

| Attack | What broke |
| --- | --- |
| The boot spoke on the fact through another writer | The third clause cannot be checked. A small write is handed on when a writer is slow, and what the second writer saved need not be on the first. Knowing would take a barrier and a read for each retry. |
| The first attempt reached only a minority | A table filled when records are sequenced says nothing of a majority. One filled on success misses the retry that comes while its first attempt is under way, which is the common one in an overload. |
| A disk was lost since | The copy was on the writer and one peer, and that peer is now empty. An old receipt would call the retry saved while it is on one disk. The writer may not yet have heard of the loss, so clearing the table on a new incarnation is not enough. |
| The map has changed since | The same: the majority that was is not the one that counts. |
| Another era | Stamps of two eras cannot be nested, and the rule reads each era's copies apart. |
| The source's level changed in between | An id leaves out authority and level, and the verdict does not. |

To see which copies matter we added a retry with a later end to each of 200,000 random facts, and compared the whole outcome: verdict, inputs, roles and weights.

| The retry | Boot said no more: tried, changed | Boot said more: tried, changed |
| --- | --- | --- |
| Has an earliest, and contains the first stamp | 75,803, **0** | 25,779, **0** |
| Has no earliest, and the first has | 33,485, 0 | 11,342, 379 |
| Neither has an earliest | 14,516, 0 | 4,993, 72 |
| Is of another era (a third are of the same by chance) | 25,540, 362 | 8,542, 1,018 |

So the third clause is needed only for a retry with no earliest. With one, whatever outnumbers or supersedes the first copy does the same to the retry, and
the narrower stamp stands for both. That can be checked from the two stamps alone.

## What was built

A retry is skipped if its id, authority and level are the same, and `Stamp.AddsNothingTo` the first. `TestARetryThatAddsNothingChangesNothing` holds the rule to that.
A retry with no time token is first [given the stamp that is held](retries-keep-their-stamp.md), and is then skipped like any other.

The writer remembers only where it put each record, and nothing about receipts. For a retry it waits for the writes under way in that partition, and then **asks the
replicas whether they hold that position**, with the call that a store makes before it deletes a partition. Their receipts go through the same ballot as an
append's, with its maps, old disks and incarnations. If there is no majority the retry is appended. That costs a round of calls with no sync, and it
answers the second, third and fourth attacks at once. Forgetting a record costs only a copy, so the table was at first a plain four-way cache of 48 bytes a record. It [now also finds stamps](ingest-at-the-writer.md#retries-without-blocks).

The key is the SHA-256 id. The holdings hash is far cheaper, but is not proof against collisions, and here a collision would drop another source's report.

## One place for the question

Three parts of a store ask whether a report is a retry: for its stamp, for its load, and for the spelling under which it lands. Each had its own look-up, and only the first knew the id that
an earlier release gave a backdated report. All now call `record.Retries`. The writer's table and the logs are only two ways to find a held id for it.

Two other questions look alike, and stay apart. The writer asks whether a copy *adds anything*, which spares a position and can change no answer. And a ruling is made by the store from a request,
so its record differs at each try: [its request's id](rulings-and-their-requests.md) tells a retry, in `httpapi/ruling_retry.go` alone.

## Gain

| A fiftieth of the field storm | Copies, of what crossed | Link bytes an observation |
| --- | --- | --- |
| 0.1.0 | 31% | 17.5 |
| Now | 2% | 14.3 |

## A wrong guess

When a simulated write stalled behind a hung disk, we first blamed the wait for the attempt under way. It failed as often with retries switched off. See
[the bug](bugs/write-waited-for-a-read-on-a-hung-disk.md). The wait has a limit all the same, since an attempt that has lost one receipt waits for its own disk.
