# Saving a large batch in parts

## The problem

One legal batch, of 100,000 rows and 30 MiB, took a store with `--memory 256MiB` to between 316 and 395 MiB. In a cgroup that ends the store, the client tries the next, and two of three are down.
The body, the records, a copy for each check before saving, the copies for the replicas and the receipt were all held at once.

## Options

| Option | Outcome |
| --- | --- |
| Refuse with 413 past a limit that shrinks with the budget | Safe, but programs that keep to the documented limits would stop working, and only the Go client splits by itself. |
| Keep the batch whole, and trim each copy | Rejected on paper. A batch about one thing goes whole into one question to one replica, so no trimming bounds every shape. |
| Parts in the order sent | Rejected on paper. A repeat that comes before its home-only original is kept at home today, because the batch is checked whole. In parts it would cross. |
| Parts, with the home-only observations first | Chosen. |

The first version stopped at any part that left something to retry, lest a repeat be saved when its secret was not. A batch of 100,000 new witnesses then saved nothing at its second try, since the rationed rows filled the first part,
and so would have any closure behind them. Now only reports that speak of others wait behind such a gap.

One case remains: a report that speaks of one which comes in a later part, and which the stores keep at home without its being marked. That is the same as sending the two in that order.

## Measured

Three stores of 256 MiB on four cores, two batches in turn, peak `RssAnon` of any store. The collector's own limit is 197 MiB.

| Shape | Peak, MiB |
| --- | --- |
| Notes and points; short rows; 64 KB notes or values; 1 MiB outlines; long values; cites; withdrawals; new witnesses; the compact encoding | 183 to 201 |
| All on one thing | 196 to 209 |
| Every row refused | 169 |
| Every name misspelt, so that each result has three warnings | 247, and 70 s for a batch |
| Three sources at once | 187 to 197; two get a 429 |

A receipt in JSON was up to 49 MiB, so long ones are now encoded as they are sent. Results had no room of their own: 600 KB of compact rows make 100,000 of them, which a slow reader could hold for minutes.
