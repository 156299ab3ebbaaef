# Echoes in the change feed, and readers that change store

## An echo woke the feed for ever

A system that read the feed and wrote each fact back with `repeats` made 40 writes in 4 s on two unchanged facts. Each repeat is an input, and any change of inputs was news.

Sending a fact only when its summary changes is not enough: an echo under a new boot raises `input_count`, and on a hearsay fact the echo is the leading input. So the feed's
hash leaves repeats out, except for their number up to eight. The price showed in the property that a follower ends equal to a fresh read: it can now lack the count
of a fact with more than eight repeats, and which repeat leads a hearsay fact. Status, value and rank are always current.

Counting every repeat was tried later. A follower's count was then right, and a system that wrote back under one boot was quiet after 2 writes. One that took a new boot each time, as a Go
`Device` does in each process, was still writing when the test stopped it at 200. An exact count and a quiet feed exclude each other while each echo is an input, and a count of inputs that weigh nothing
is the smaller harm. The count cannot leave repeats out either: the console's rulings rest on it. What would do is a rule that folds one witness's repeats of one original across its boots.

Lists now count as the feed does, so the two agree, and only a verdict that lists its inputs counts every repeat. The repeat that led a hearsay fact could still be an earlier one of the same value, until [the second of these became possible](bugs/feed-lags-on-repeats.md):

| Option | Why not |
| --- | --- |
| A new lead is news | A relay that is a fact's only teller replaces its own repeat with each echo, and wakes the feed for ever. |
| The same, with the oldest repeat leading | That relay's newest is also its oldest. Two such relays take turns. |
| Lists name no lead | An exported row with no network loads back as an edit, which would turn hearsay into evidence. |
| Lists name a source, but no boot or number | Such a row is not loaded back at all, so a retold closure would not travel in an export. |

A relay's report with no `repeats` could be refused, or matched to the input that it echoes. Refusing loses a relayed closure, and matching would give a retry another id.
It is saved as a repeat of an unknown original.

## A closure seen at one store was missing at the next

The read barrier covers home logs only. The plan was for a client to send back its import points, and for a store to insist on them. Reading the import path showed two faults in that:

- A live report is shown seconds before any point covers it, so a replica can have the point and lack the closure.
- Each partition has its own point, and they stand still during a cut. Insisting on one partition's point for another would refuse reads until the link came back.

Putting partners' logs into every barrier would make each read during a merge fetch blocks that are already on their way. So the header asks for that barrier, up to 20,000 records
from each replica, urgent ones first. Beyond that, the points decide, and only when another replica has reached them. The Go client sends it only around a change of store.
