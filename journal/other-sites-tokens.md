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

## Three more that could be told apart

[A refuter](true-limits.md#the-new-proofs) found them by reading. On the unfixed code, 12 of the 17 stories that now tell them failed.

| Token | Now | Not chosen |
| --- | --- | --- |
| From under addresses that the network had left before the restored backup | A backup's label has its addressing, and the `restoration` repeats it. The present map must order the two, since a network that is rebuilt elsewhere begins its addressings again. | Reading the moves among the backup's documents, which would serve 0.4.0's backups too. It was built, and failed: a client sends an archive in parts, and the part that ends a restore has no documents. |
| No serial, for a name that was first enrolled when it would have had one | The roster's records now have the boot `2`. The token needs an enrolment of boot `1`, and more of those than 0.4.0 gave serials for. | The enrolment's stamp, which the refuter proposed. Private records have none. |
| A slow look | It has no deadline of its own. While most replicas answer pings, a store that is in doubt goes on to ask a majority, and an overload is a reason to retry. | |

What stands:

- With no backup, a token from under former addresses works if it is older than the loss. A move is signed before the nodes stop, by any time, so its date does not say when the network left them.
- A backup of 0.4.0 has no addressing in its label, so only dates count. Its documents do show it, so this is no true limit. It ends with the first backup after the upgrade.
- An enrolment that 0.4.0 made twice for one serial, or whose code was never redeemed, is taken for an earlier release's.
- A store that has missed a move for a moment issues tokens under the old addresses. If a backup begins in that moment, and the serial is lost, that crew needs a new enrolment.
