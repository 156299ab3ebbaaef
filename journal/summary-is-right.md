# Making the early picture right

The summary gave the whole merge's status, value and weights on a million random facts, and still had wrong results. This is what they were, and what was done about each.

## A vote credited to another source

Three seeds in 120 of the simulation agreed on a fact's verdict, and credited one vote to different sources. The standing guess was step 4.1: which telling stands for a bulletin.
That was wrong. Tellings keep exact bounds, and a row's order is that step's. The tie was in step 6. Two *bulletins* of one issuer with one value share a vote, which went to the last by name, and for a
row's entries "by name" meant the row's order, which is by time.

The property had compared only the sum of weights by role and class. Once it compared who is credited, it failed at seed 773.

| Way | Why not, or why |
| --- | --- |
| Compare sources' names in a row | The order by name has the boot before the authority and level, and a row has no boots. It would still be wrong between two boots. |
| Send boots | Half of the `field` workload's devices have about ten. |
| **Give the vote to the newest, which is the row's order** | Chosen. The rule had not been released, and the newest is the better answer anyway. |

A million seeds then found a second cause, once. A flagged report is timed by its narrowest copy, which may be of another era, and the row's sort compared one era's place and the other's number. With such
an order, a whole row could come out unsorted.

A third showed only to a user. Lists name each fact's leading source, and on `entente up` that differed for 136 of 300 facts. Equal votes were listed by their latest bound, which a row rounds, and then by a hash. They now go in the row's order.

## A record beside a row

A new record was weighed beside its fact's row, and replaced nothing. That is the verdict on no set of records: a gauge that went from 20 to 25 had half a vote for each. Of the facts touched, 2 to 3% showed such a mix, in no
queue. And a retry with a false stamp looked like a new report, and could answer a hazard.

| Way | Why not, or why |
| --- | --- |
| Let a record replace its witness's entry when it is provably later | It is right unless the record is a retry, and a row has no ids to tell that by. Ids would quadruple the summary. |
| Queue every fact whose verdict the new records change | It is never wrong in silence, but every new reading of a gauge would ask for an officer. |
| **Show the verdict on the rows alone, unless the new records make it graver** | Chosen. It is exactly what `picture_as_of` claims. Danger shows at once, and is queued. |

The price is that harmless news counts only after its patch, about 10 s later, though it is listed at once. Only the last way was built. It also removed a state: a block that lay across the cut had cost its partition
its point, since some records then counted twice.

The property now demands that every answer outside the queue equals the whole merge on the covered records, vote for vote, and it no longer leaves out false stamps. It passed 20,000 seeds, and I took it for done. A million found five
facts in which a hazard was hidden. Each had two or more new records, of which one was a retry: the fact had been judged with all of them and with none, and the truth was some of them. Judging every subset would be exact for
three records, and no use for a busy fact. So a fact with a hazard in sight is queued while more than one record waits.

With all of the storm's last ten minutes beside their rows, 11% of the facts touched are queued, and 12% on `field`, where the old rule queued 3.6% and 5.2%. Another 37% show the older value. A patch comes sixty times sooner than that.

## The filter by authority

A row leaves out what its network has set aside, so a filter missed facts on which an authority's only report was old. A warning was the first plan, as a set of authorities for each fact looked like a twentieth of the summary.
But it is needed only where an authority has no entry. With one authority to a network, as in the drill, it costs nothing, so it was measured with the reference's sources dealt evenly among ten, on two partitions:

| A missing authority gets | Bytes an observation |
| --- | --- |
| Nothing, with one authority | 0.77 |
| Its newest input, as an entry that takes no part | 1.11 |
| **A token with only its name** | 0.88 |

The first was on main for most of an hour, as it needed nothing of the picture, and I had guessed it cheap. Ten authorities that all report on everything are a hard case.

## How a liar could escape

| Escape | What was done |
| --- | --- |
| Send the history in blocks that reach past the cut. An imported block has no positions, so the piece could not be made again. | It is made from the nearest whole blocks. Each misplaced record excuses one thing of its own block, and no entry may lack a record. |
| Flood a partition, so that its summary is given up, and then hold the history back for ten minutes | It waits until an import point has passed it. If records are still missing, `summary_unproven` is raised. |
| Change policy five times, since only four retired summaries were kept | All are kept. Their files count against the origin's gigabyte. |
| Sign under a policy that the importer never has | Entries are checked against the records, which needs no policy. |
| Be lucky: the one store that compares dies after the others have let go | They keep their copies until it says that it has compared them. |

With uneven blocks, a liar can still be silent on one thing for each record past the cut. Asking it for the exact span would catch a careless liar only: it signs its own log, and could put that record after the cut with any blocks.
That is withholding, which no summary makes easier.

A fact that only a false summary had stayed in the change feed as `unknown`. Those who were told of it must be told that it has gone, so it stays for them, and a follower who starts afresh is not sent it. Ending every cursor,
as after a loss, would have sent millions of facts again for the sake of one.

## Through a relay

| Way | Why not, or why |
| --- | --- |
| The relay's chain is copied on, patches and all | Its points would be the relay's word. Its patches stop when its own history has come, however slow the next link. And with a fast first link it has no summary at all. |
| The relay passes every request on | The summary would cross the origin's link twice, and not at all once that link is cut. |
| **The relay lends first pieces if it has them, and passes on all else** | Chosen. The importer names its cuts from the origin's signed inventory, which already gave its import points. |

A lent cut is usually a little older than any inventory that the importer has, so it has no point until the first patch. The verdicts are there all the same.

| Found by | What was wrong |
| --- | --- |
| A test with a slow second link | The summary came in 6 s, and the point never did. One partition was too small for a summary, and its one record waited behind the others' history. A relayed network's history now has places, as a partner's has. |
| The same | The importer for the missing direct link saw an unfinished chain, and queued its tiers for ever. |
| Three networks on `entente up`, on thin links | The far one asked for almost nothing. An inventory gives no sizes, and reports with long notes were five times the usual eight bytes. It now follows the relay, and weighs what has come. |

In that last trial, with 500,000 reports on links of 1 Mbit/s, the relay had the picture after 8 s and the far network after 27 s. The history took three minutes. Through it went the death of a store in each network and of the relay's gateway, and three cuts.
A ruling at the far end held. One made with the link down did not, as its author was warned.

## A node of the wrong release

Real binaries of both releases refused each other plainly, at home and across a link. But 0.1.0, started on an upgraded directory, rewrote `documents` without those that it could not read, and only then refused. One store refills from its
peers. A whole network that was rolled back by mistake would have lost them. Renaming the file would have broken what operators already do with it, so the name of that release's draft now leads to a folder. It was first the folder itself,
which broke `rm DIR/*` in two tests of recovery, and is now a link.

## Where it ended

Each of the four properties passed a million new seeds, with one fact in fifty through the codec. The simulation passed 200 new seeds of summaries under faults, 100 more through a relay, and 60 of its general story. No honest network was accused.

Not done: no relayed summary has been timed at full scale.
