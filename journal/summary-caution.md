# A summary is never less cautious than the records

A model acting as a tester found a dozen ways in which a standing summary gave an all-clear or a stale value. Most had one of two causes: a path that did not know of summaries,
or a summary that could no longer be kept up to date and stood all the same. The options below were weighed by reasoning. Only those chosen were built.

| Problem | Option | Outcome |
| --- | --- | --- |
| A later treaty weighs what a row left out | Give the summary up | No. The link is down in this case, so its closures would go too. |
| | Queue its facts whenever the basis differs | No. Each revocation and each new era at the origin would fill the queue. |
| | Put the treaty's number in every row | No. Every merge would pay for one more entry a fact. |
| | Let half of the basis stand for the treaties, and mark the rows only when they are outdated | Chosen. It costs nothing until then, and holds after a restart. The mark changes a row's label, so the fact is judged again both times. |
| The origin has left | Pass its pieces to the other members, and let rulings name their entries | No. It would make unproven rows permanent, outside backups, and needs a new kind of ruling. |
| | End it, raise an alarm, and log its hazards | Chosen. The picture is then that of the records. |
| Only some tiers stand | Give them up | No. Closures that were shown would go. |
| | Fetch the rest whatever their size | Only where one of the later two stands. Otherwise it could double the merge. |
| | Patch the tiers that stand | Chosen. The urgent tier is decided by kind, so no thing moves in or out of it. |
| A backlog comes while a chain stands | Begin a new chain | No. Its urgent tier could not stand beside the old chain's other tiers. |
| | Fetch the urgent lane's history first | No. The bridges of the test needed over 35 s of the link that way. |
| | Send the patch in halves | Chosen: 4 s. |

A wrong guess: that a patched chain could simply refuse its missing tiers. They then made a rival with more tiers, which replaced it. A test showed that.
