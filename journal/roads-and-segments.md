# A road and its segments

## The problem

A crosswalk paired one county road with three of the state's segments, and both networks signed it. The chain made all four one thing, so an "open" on the third segment ended the closure of the first.
`TestAnIDThatTwoNetworksPairWithSeveralJoinsNoneOfThem` draws random signatures of three networks on five ids. On the unfixed code it failed at its second seed, with three ids joined.

## Which groups do not join

Ids have no owner, so nothing says that three of the four are one agency's. The rule goes by signatures: the same two networks have paired one id with two that are not agreed with each other.

| Choice | Why |
| --- | --- |
| The split comes after the agreement on chains | Before it, a smaller chain needs fewer signatures, so an upgrade could have joined ids. After it, the rule only parts. |
| A lapsed word counts as a pairing | Otherwise revoking the signer of one segment joins the road to the other. |
| So does `part`, while another network still says `same` | Otherwise one network could join the last segment by marking the others. |
| A chain that leads round to the same ids is dissolved | Dropping only the two pairs left the segments joined through a fourth id. |
| One signature suffices in a network with no partners | Its word alone joins ids, and its crosswalks have the same shape. |

The cost is that three networks with an id each must sign three pairs, and not two. The drill did the latter, and now does the former. So did six tests, which now use a triangle or different signers.

The rule is not monotone: one more signature can part ids. A dry run supposed that everyone signs, so for the first signer of a road it listed nothing, though the partner could accept just one row.
Where the supposed graph has an ambiguous pair, a dry run now also tries each smaller set of signers on that pair. It does not try different signers on different pairs at once.

## How a part is stored

Release 0.4.0 passes over a word that it does not know, and goes by the highest generation that it does.

| Option | Why not, or why |
| --- | --- |
| Only a new word | After a stored `same`, by another officer, 0.4.0 would go on joining the ids. |
| A new attribute | 0.4.0 would show it as a fact, and the earlier `same` would still stand. |
| A pattern of old words | It would hide a new meaning in them, and two officers who collide can make any pattern. |
| **A new word, above a pair of old ones** | 0.4.0 reads a dispute. The new word needs its own boot, or it would supersede the old words' records. A statement is four records. |

The first version put `same` under the part and `apart` under the whole. The real 0.4.0 binary then listed the pair as disputed, and showed the whole as clear beside its closed part: a link warns only the id under which `same` stands.
The words were swapped. The run was two networks that began on 0.4.0 and signed a road with two segments. One upgraded, and marked the parts, by the first signer, by another officer, and with no earlier word. The other then said `same` again.
It showed each pair as disputed and each whole as queued throughout, and after its own upgrade it read the parts from the records that it had stored.

## How a part's hazard shows

Parts are not in the graph of links, whose 16 ids a real road soon passes. Each relative is judged in a group of its own, up to 256 of them.

| Option | Why not, or why |
| --- | --- |
| Only queue the whole | It would show "open", and be missing from every list of hazards. |
| Lend the part's hazard as a doubt | A later "open" on the whole makes a doubt stale, which is an all-clear passing. Each road with a closed segment would also wait for an officer. |
| Overwrite the whole's value after judging | It would be "closed" on the authority of a report that says "open". |
| **Show the part's verdict and inputs** | It is exact, and needs no change to the rule. The whole's own inputs are then only in its history. |

Random histories with revocations, treaties, rulings and summaries found four faults in that. A part's milder hazard hid the revoked one that queued its whole. A part's revoked hazard left no trace on a whole with no reports, or with a milder hazard.
An id with no reports lost a relative's warning when its link lapsed. And saying `same` of a part had an effect that the dry run did not list. All are mended, and their seeds are in the test.
One difference is left, at seed 1394 of 2,300: a part with no reports has a doubt on the records, and no fact while a summary stands in for a ruling on its whole's former link. It is unknown then, and not clear.

Totals count the parts and leave out the whole, if any part has a fact that the question names. Counting the whole first was tried on paper: a whole that shows one full wing's 0 beds would be summed as 0, and a part cannot see that without reading all the other parts.

With 250 segments, on one store of a busy machine, a read of the road took 16 and 23 ms, and of a segment 2 and 4 ms. A list after one report took 32 and 36 ms. A dry run of all the pairs took 0.4 s, and of undoing them 2.7 and 3.0 s.
A segment's row also rests on up to 30 others, which are followed in case they were once joined. Totals and lists with no parts pay one scan of each group's statements, which was not timed.
