# What parted ids owe to each other

A ruling on agreed ids is one record, under one of them. After a parting, its warning, limit or withdrawal must hold for them all.

**A copy under each id** was considered and not built. The copies lie in different partitions, so a failure could save only some. Retries, an author's last word and the
bulk undoing all count on one record for a decision. And it would not mend the rulings that are already stored. Its merit is that a partner on an earlier release would be protected too.

**Reading the ruling from where it lies** was built. Each such ruling already cites the other ids, and mirrors already followed former links, so no format changed.
An id takes a withdrawal always, and a warning or limit only if that is at least as cautious as its own verdict. It never takes a ruling that loosens. So a closure that a later
ruling of open had lifted holds again for the other ids, until someone rules on them.

An id that had a warning only through a suspended link has no claim by which a row could exist. The first plan was a row with no inputs, but every list takes that for a fact that has gone.
The other id's leading input is lent as a doubt instead. The guess was that the fact would be `unknown`. The rule makes it contested, with the warning's value, which also keeps it on the map.

On a summary, the origin could give ids to every entry of a linked thing. That is 16 bytes an entry, for most entries between agencies with their own ids, so such facts are queued instead.

The seeded test, now `TestOnlyEvidenceOrAPreviewedSignatureEasesALinkedID`, failed the first version on 24 of 600 seeds. An id with only a withdrawal was lent no doubt, nor was one whose ruling lay in a summary. And a ruling from before a treaty joined the ids ended that doubt.

None of this was timed.
