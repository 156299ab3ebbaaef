# Seven faults that the model of linked ids found

**Found by** a model that widened the seeded test to twins, bulletins, withdrawals, revoked crews, edited treaties, previews and a summary of each network. Its first run failed on 119 of 300 seeds, some of them by its own mistakes.

| What | Cause | Fix |
| --- | --- | --- |
| A ruled limit vanished, in no queue, when its author's network left. | A ruling that lost its power queued a fact only if it restricted some value, and this fact had none. | A limit or restriction also queues a fact with no value. So it does if its author is revoked. |
| An id lost the closure that a suspended link had lent it, when the crew was revoked. | Only the other id's leading input was lent. | So is each input that queues the other id. |
| A twin was clear beside an id that had a closure only through a former link. | An id with no reports of its own was no rival. | It is judged with what it is lent. |
| On a summary, an id's verdict differed from the whole merge's, and gave only the reason `link`, or none. | `incomplete-summary` was given only to an unqueued, harmless fact whose own id had been parted. | It is given whatever the fact shows, and passes from a rival. |
| Revoking the third network's officer opened a closed bridge, in no queue. It took 1,500 seeds. | That network's link lapsed, which took its reports out of a chain and so completed the agreement on two other ids. | Such ids are also judged as they were, as after a treaty. |
| A dry run left out a limit that a link would take away. | It compared two values, and one was null. | It lists that too. |
| A dry run listed only the two ids of a pair. This one was found by reading, while the model was written. | A word can change a whole chain. | It lists every id that the pair leads to. |

**What the model allows.** A treaty that changes the rule, and no member, may let a report count that is newer than all those of the former value, if its preview said so. A ruling ends the doubt that its fact had lent to an id with no reports. If those doubts were all that the id had, it may then show the ruled value, but only by a ruling, and only if each id that is now joined to it and had inputs showed that value before.
About one seed in 1,500 still fails it, such as 1400351, 1401536 and 1500296. In each, a leaver or a revocation lets a ruling settle a fact, and that ruling had named the graver input. That was judged right, and the model was not loosened for it.
It does not try a treaty that makes a value no hazard, which changes no value and is in the preview.

**Test.** `picture` `TestOnlyEvidenceOrAPreviewedSignatureEasesALinkedID`, with `-sagas` and `-first-saga` for more seeds.

**Cost.** More facts of parted ids are queued while a summary stands.
