# A lost summary keeps everything

**The problem.** A summary that ends without its records leaves doubts. The code chose which entries were worth one: hazards, limits and listed restrictions.
Each choice had bred a bug, and three were open: a lost reading of 25 cm gave way to 5 cm, a lost parting in a chain cleared a road, and the doubts of an entrusted kind could leak.

**How it was known.** `TestNoFactIsLessCautiousOnceASummaryIsLost` tells random stories of three networks and up to four linked ids, with reports, lists, bulletins, rulings, ends, waits,
a revoked source and words on links. It loses the origin's last records, and may drop the origin. It fails if an answer is then in no queue, and is less cautious than it was on the summary.
With that alone as its test, the old code failed 184 of 3,000 stories.

That test was too strict in two ways, which were found by reading its failures. A summary queues some facts for what it cannot say, and dropping a member opens others by itself.
So an answer must now also be less cautious than all the records would make it. And a harmless reading that becomes unknown is not counted. The old code fails 74 of 3,000 stories by that test.

| Step, each on top of the last | Stories that failed |
| --- | --- |
| A doubt for every entry, one with no value for a stated end or a teller who does not count, lost words as lapsed ones, and the origin kept as a reporter | 7 of 20,000 |
| One with no value for a wait and an overdue fact, but none on the facts of an id whose word is lost | 11 of 40,000 |
| With those on the facts again | 1 of 60,000 |

| Option | Outcome |
| --- | --- |
| A doubt with no value on every fact that lost anything | No. It meets the property trivially, but queues every road that was merely said to be open again. |
| Judge each fact with and without the summary, and queue it if it eases | No. The old code did some of that. It cannot see linked ids, which lie in other partitions, or a third network's report that comes later. |
| Make the origin's row again from the records held, and compare entries | Chosen. It replaces a search for each witness's newest record, which took the wrong one in a list whose rows are dated. |
| Count a lost word as the true one | No. Any member could then sign a link in another's name. |
| Count it as a lapsed word of the origin's | Chosen. A lapse already joins nothing, warns, and queues what it lets another pair join. It needs no case for each kind of word. |
| Keep an entrusted kind's doubts shareable, under the importer's rule | No. The importer may widen that rule. |

**Wrong guesses.** That a doubt on the link would replace those on the id's facts. A link that only warns passes on a hazard, and not that the other id is overdue. Release 0.4.0 reads no doubt on a link either, so both stay.
And that only words on links could join ids: a lost report by a network that had not signed did so too, since a doubt made nobody a reporter.

**Cost.** A harmless entry now leaves a doubt too, which by an earlier count of the storms is a third to two thirds more doubts. One that disagrees with the value shown queues its fact.
The origin's own records of the summary's things are in memory while one partition is weighed. An origin that has lost a restricted kind's reports no longer gets them back as doubts, and nor do the other members that may have the kind.

**Left.** The last failure is `lost-link-leaves-an-id-empty`: an id with no reports of its own shows nothing, as it does after any lapse.
Doubts that were saved before their origin restricted the kind are ordinary reports of the importer's, as its repeats are, and can still cross.
