# Declining a kind

A utility's five million meters cost every county about 400 bytes of memory each, and most of a thin link, though no county wants them. A verdict reads only one fact's reports. So a member may do without a whole kind and still agree with the others on the rest, but never without one origin.

| Option | Outcome |
| --- | --- |
| Each origin restricts the kind by a sharing rule | Every origin must sign for each county. It also keeps secrets, so it takes the kind out of exports, and one inventory must serve all readers, which then leaves the kind out for all. |
| The reader drops such records as they come | Blocks are signed whole, so they cross anyway, and the frontier would claim what is not held. |
| The treaty gives the kind lanes of its own, and the reader skips those | Chosen. Origins and relays list everything as before. Lanes, their statements and grants are those of sharing rules. |

The hard part was the way back. An import point that was earned while a kind was skipped says nothing of it. Grants already solve that for a rule that is lifted: the origin dates the grant, and the kind is partial until the reader's point has passed that date.
One more check is needed, since a watch that was opened before the edit would give such a point. The price is that a member which is cut off keeps the kind partial until it returns.

## Which member is a hub

A hub that declines a kind must still carry it, and nothing says which member is a hub.

| Rule | Counter-example |
| --- | --- |
| The treaty lists the hubs | One that is left off the list starves its spokes. |
| Carry a linked origin's reports if another neighbour wants the kind | In a triangle nobody could decline anything. |
| Carry what a watcher asks to have relayed | A hub asks every spoke to relay each origin that is cut off from it, so a county would get the meters whenever a hub lost the utility. |
| Each neighbour says what it needs | Chosen. It needs a kind if all its own neighbours have declined it, or if an origin's inventories have listed such reports for 30 s and nobody has offered them. |

The second clause is for a row, in which a member's other neighbour wants the kind but lies further from the origin. The questions cost a declining member one call to each neighbour every 15 s. I have not measured a decline at five million meters.

## Stories

On 2,000 seeds of admissions, amendments and declines, heard in any order, every member gave the same verdicts on the same reports. That test has no stores or links.
In the simulation, seed 9 of `TestANewcomerThatDeclinesAKindUnderFaults` failed. The hub declined a kind while a summary of it stood, and saved doubts, which crossed to members that held the real reports.
They now stay at home. Saving none would be simpler, but a closure that the summary had shown would then give way to an older report.

A test of every route found that an answer from the past named the kinds that are declined today, and that CSV and PROV files named none. Their facts were rightly marked partial.
