# Dating first links

A first `same` had generation 1 and no date, to keep a crosswalk small. So an `apart` or `undo` that was asked for earlier, and whose write was held up, outranked it.
`TestAHeldUpWordOnIDsOutranksNoLaterOne` holds up the first of two words, at a random time in the second and by either of two officers. It failed in all 16 stories whose later word was `same`.

Removing the exception is not enough. A generation counts seconds, so two words that are 100 ms apart mostly share one, and that left the pair unsigned. The records already had exact dates, and the later now stands.
A summary has no dates, and 0.4.0 does not compare them. Both take such a tie for no signature, which only warns.

## The cost

Two networks each loaded 20,000 pairs during a cut, which is 80,000 records, and then merged. These are two alternating runs of each, with one store a side.

| | Before | After | For each record |
| --- | --- | --- | --- |
| Link bytes, both ways | 583,043 and 582,905 | 632,218 and 632,918 | 7.3 to 7.9 |
| Both stores' files | 2.73 MB | 3.65 MB | 17 to 23, a copy |

The drill links its ids before the cut, so its merge hardly shows this. At `--scale 0.004 --workload field --linked 1 --seed 5` it sent 7.39 MB before and 7.45 MB after, once each, under live traffic.
Two million pairs would add about 5 MB to the link, once, and 46 MB to each copy on disk. The cost in summaries was not measured.

A `same` that already stands is still not saved again, or each load of a file would add all its records. A held-up parting can so take effect after it. That parting had not been answered, so this is a legal order, and the cautious one.
