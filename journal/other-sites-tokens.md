# Every token that a store signs is looked up

A former site or a copy has the stores' keys, so only the roster can tell its tokens from the network's. Three kinds were never looked up. [The review of the limits](true-limits.md) found them by reading, and two tests now tell random stories of them. On the unfixed code all 16 stories failed, in 397 calls.

| Not looked up | Why it had been left | Now |
| --- | --- | --- |
| One issued under the present addresses | It saved a read for each token. But a copy in a closed room keeps its addresses. | It is looked up, once in each run of each store. |
| One with no serial | Earlier releases gave none. | Its name, role, authority and level are looked up. Only the root's tokens pass unseen. |
| One older than a loss | The loss may have taken its serial. | A restore signs a `restoration`, with the date of the backup. The loss then excuses only what is later. An accepted suspicion of a former machine excuses nothing, since the network lost nothing of its own. |

## Choices

**Which clock dates a token against a backup.** A serial had only its store's wall clock. With a slow one, a crew that was enrolled just after the backup would be shut out in the disaster. A serial now also has the network's time, as the backup's inventory has, so within an era no wall clock matters.
A serial is dated before it is saved, so 5 s are allowed for that. A save that takes longer, while a backup begins, and is then lost, costs that crew a new enrolment.

**Where the backup's date goes.** A field of `loss-end` was the first plan. But an operator may accept a loss and find the backup later, and no loss is then open. So it is a document of its own. It names only the losses that the backup does not know, since a backup that was made after a loss has nothing that the loss took.

**Trusting the era.** A copy usually founds an era of its own, so a token of an era that the store recalls could skip the look. That fails for a copy on the same machine, which carries the era on. It was not built.

**A rollback that nobody has declared.** A token that was issued since the snapshot has the bytes of a copy's: stop the stores, run a copy of their disks, and start them again. It used to work, and is now refused until a partner, a backup or an older device shows the rollback. So a device that was enrolled since the snapshot is no longer a witness. To take its word would let any copy's crew report.

## Cost

A token is 15 characters longer, and its first request at each store reads one replica. A store that cannot look serves a token of the present addresses as before, so no outage shuts out a crew: `TestACrewWhoseEnrolmentIsCutOffReportsWithoutDelay`.
The simulation signed its clients' tokens with a store's key and enrolled nobody, which is now a forgery. It signs them with the root.
