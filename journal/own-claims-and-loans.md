# Showing another id's hazard without losing one's own claims

A whole shows its closed part's verdict, and an id whose link is suspended shows that of the joined reports. Both need the fact to be decided by one set of claims, while rulings act on another.

| Option | Why not, or why |
| --- | --- |
| Lay the lender's claims in place of the id's | That was the fault. Rulings on the id could not be seen, named or withdrawn. |
| Lend the hazard as a doubt | A later "open" makes a doubt stale, which is an all-clear passing. |
| Plan rulings from a second read of the id alone | It mends withdrawals. But the digest that an officer sends as `seen` would still not cover the id's own reports. |
| **Judge both sets, and list the id's own inputs after the lender's** | Chosen. One digest covers both, and the rule does not change. |

## Suspended links

The ids are joined once for each set of networks that signed a pair, and for what those sets have in common, as if only they had reported. One set is not enough in a chain: two members can each suspend another step.
Each joining is judged with and without the awaited members' reports. Without them, so that they lift nothing. With them, so that totals, which count only the first id, see a hazard that an awaited member has reported under the second.

Letting a home-only report suspend nothing was considered. A network's secret closure could then be ended over a link that it never signed.

Random histories found one consequence, in 4 of 1,800 seeds: a ruling on one id ends the warning that another had borrowed from it. That is what a ruling on a part does for its whole. The model allows it only if the id then has the value that its own claims gave before.

Another 2,100 seeds found four more faults, which are mended. Revoking a signer ended what a suspension kept. A lapsed "apart" hid a whole that shared a part. And in two ways an echo counted otherwise on a summary than on the records.
The next 1,500 found two: dropping the awaited member let its report lift a hazard in no queue, and so did revoking the source of a borrowed hazard beside a milder one.

## Where the more cautious outcome was taken

| Aim | What was built, and why |
| --- | --- |
| A ruling can clear the entry of an id that is cut short | Only a ruling of hazard does. After a ruling of "open", a closure of the 300th segment would leave the road clear. |
| A borrowed hazard makes no second entry while its origin has one | It still does. The whole shows the part's status, and every contested fact is in the queue. |
| Reports that are later than a treaty are judged by it alone | No document gives a treaty a time, so none is provably later. |

None of this was timed.
