# Where a misspelt report lands

## The problem

A closure of `Bridge/1`, `bridge/2 ` or the attribute `Status` made a new fact, and the real one stayed open and unopposed. A retry whose location
had its keys in another order got a second id. Both fixes are bound by what is stored: a thing's partition is a hash of its bytes, and sealed,
and a report that 0.1.0 saved has to keep its id.

## Names

| Option | Result |
| --- | --- |
| Fold names when judging | Twins are in different partitions, so no store judges both. |
| Fold every name when saving | Joins ids that differ only in capitals, which some registers issue. Changes old ids. |
| Only warn | The closure is still on the wrong thing. |
| Trim and compose every new name of a kind that the treaty names | Built first. The audit, which knows only the manual, could no longer find the lone things that it had reported as `bridge/7 `. A program with padded ids would miss its own closures in the feed. |
| **Change a name only to the treaty's spelling, or to join a held thing** | A lone odd name still comes back byte for byte. |

"A held name is used as it is" keeps 0.1.0's ids, and makes a retry land where its first copy did. What remains is two networks that each begin
a thing, apart, in spellings that differ after the slash. Those are twins, and every read of either names the other. [A twin's hazard queues the fact](twins.md).

The importer sends `exact_names`. It asks what its feed last said by partition, so a respelt row would have looked like one that had gone, and closed a shelter.

## Finding twins

A plain name cannot be turned into its odd twins, which may be in any partition. So each store keeps a directory of the network's odd names, by their folded
form. It follows the pictures' tables of things, which only grow, from a bookmark. That keeps it off the import's path. Most networks have no odd name, and the directory is empty.

Median time of a write in JSON, three stores on a machine with a load average over 100:

| Names | One report | 5,000 |
| --- | --- | --- |
| Plain | 2.8 ms | 62 ms |
| With capitals, new | 3.6 ms | 94 ms |
| With capitals, held | 3.5 ms | 129 ms |

An odd name costs one read with a barrier. Checking a plain report's names and value took about 180 ns when each looked up the treaty afresh, a third of it for the names;
a batch now remembers its kinds and attributes.

## Retries

An id could have been computed over a canonical form, but that changes stored ids. Instead the stored bytes are canonical. Where that changed them, the store
asks whether it holds the report as it was sent, and if so saves that again. The picture answers for any report that is numbered above its session's claims, so a
tracker that always sends `60.0` never reads the logs. Plain RFC 8785 would put `coordinates` before `type`, and so respell nearly every point ever sent; five names go first.

A report that 0.1.0 saved in an odd spelling, and that is then retried in another, still gets a second id.

## Confidence

`1.0` looked like the fault, but 0.1.0 refused it. What it saved as 1% was the `1` that JavaScript writes for 1.0, and that is also a documented percentage.
So `1.0` is now 100, and `1` is still 1, with a warning. A hazard that has it [queues its fact](bugs/confidence-of-one-hid-a-closure.md).
