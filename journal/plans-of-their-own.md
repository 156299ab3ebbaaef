# Plans have a feed of their own

**Problem.** A list says that a road will close at 14:00. That bounded an earlier "open" only if the list itself had the road as open, since the start rode on that value's `until`.
A seeded test draws up to four lists on a bridge, with an open, closed, blank, past or missing row beside a plan. Before the change 44 of its 48 stories failed, most with "it is due within 5 hours: false".
(Two of those failed for another reason, which is at the end.) The options were reasoned through by a model, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| Report `gone` with the end | It is an all-clear that nobody has seen. |
| A withdrawal with an end, in the feed itself | This was the first plan. But the feed's last word may be a closure whose unverified end has passed. An own feed's withdrawal replaces that, here and at a partner on 0.4.0, so the plan would lift a hazard. |
| A doubt with no value | It is graver than "open", so it contests the road from the moment that the plan is published. |
| A trace, as notices and gaps are | Repeats make no entry and carry no end in a summary, and nothing orders two loaders' traces. |
| A bulletin series beside an outside feed's | Either network could then call a plan off. But in a cut an older list's call-off would outrank a plan that the other side's newer list had left standing. And a null listing ends hand-told bulletins of its folder. |
| **A withdrawal with an end, under a second boot** | Chosen. Step 3.7 already orders it among the authority's loaders, it can replace nothing else, and the recall already returns it. The rule changed by three conditions. |

The older way stays beside it, since 0.4.0 reads no end on a withdrawal and must end no less cautious than it was. It can go once no partner runs that release.

**Order.** A new or earlier start is saved before the list, and a later or cancelled one after it. Otherwise a crash between the two would take away a plan whose closure had not yet been saved.

**Cost.** A mapping with a period makes one more recall for each load, and a second if a plan is put off. Each change of a plan is one record. A planned thing that nobody has reported on now has a fact with no value.
A plan is put off only by loaders of the authority that loaded it. If they stop, and a partner's newer list cancels it, the fact is overdue from that start until the next report or confirmation.

**A wrong guess.** The test first demanded that a cancelled plan always stop counting. Where `gone` is "open" and an open row with an end leaves the list, that row's end stays, as it did before. That errs on the safe side, so the test asks there only that no plan is lost.
