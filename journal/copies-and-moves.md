# A copy is true of the machines that were asked

## The problem

A replica that has copied for a map says that it holds all that was saved under earlier maps. Its peers take that word in place of a majority.
The word rests on two majorities sharing a store, and after `node move` a store's name can mean two machines. A store that missed the move, and repaired with the old machines, gave its word for the wrong ones.
In `TestAStoreThatMissedAMoveAndRepairedWithTheOldMachinesHidesNoReport`, a default read counted 20 of 50 saved reports, in three runs of three.

A second fault pulled the other way. A move voids the settling of the repairs that its folder has missed, so the earlier maps are in use again, and their majorities may be dead. An emptied store, or a further repair, then waited for the dead.

## Options

| Option | Outcome |
| --- | --- |
| A move voids every copy for a map that has not settled since | Safe, but every replica then waits for the dead. Not built, since `TestAMoveFromAFolderThatMissedRepairsWaitsForNoDeadStore` forbids it |
| A store clears its copies when it hears of a move | Not built. Documents and copies are saved apart, so a crash between the two keeps the false word |
| Date each copy by the number of moves | Not built. Two folders can each sign a first move, and gossip can bring the second before the first |
| **Date each copy by a digest of the moves, and renew it by hearing the stores that have moved since** | Chosen |

The old copy fenced a majority of the machines of its day. Those that have not moved are fenced still, so fencing the moved ones restores a majority, and the dead need not be heard.
That needs the copy's author to have known the map, so it holds only along a line of repairs with no rival between. Elsewhere a majority is needed, as before.

The rule for finishing a copy also became more general. It had two cases: a source that has copied for the map in force, or a majority of every map since the settled one.
Now a source's copy for *any* map stands for all before it. That made the special settling after a move needless, and it is gone.

Three smaller doors had the same cause. A store could settle a map on the answer of one that had missed the move. A read's barrier could bring word of the move, and the read go on. And a store could pass a read to one that had missed the move. Each now compares the digest.

## The root's maps

Old machines can also finish a change of map that was under way when they were left. In `TestAMapThatOnlyAFormerSiteHasSettledHidesNoReport` the network took their word for it, and a read counted 44 of 50.
A move now names the map that its folder knew to be settled, whoever made it, and voids the settling of any later one. The stores settle that again by the rule above, so a folder that missed the end of a drain waits for no drained store.

I also weighed voiding the word only once a store has said that it served under the earlier map after the move. That spares the stale folder, but no write could be saved before that statement, and a store that lacked it would still answer wrongly.

## The model

The model in `internal/cluster/replica` now has machines as well as stores. Half of its histories have up to three moves, onto empty disks or copies, from folders that may have missed every repair, while the old machines run on.
No read lacked a saved record in 60,000 histories of 2,000 steps. Without the dates, history 18 fails. Without hearing the moved stores, history 1,408 does.

## Wrong guesses

- My first test moved the stores one by one, and passed on the old code. Each old machine had heard of the moves before its own, and told the others.
- I let a recovering replica skip earlier maps of the root's too. `TestAStoreThatIsEmptiedInAMoveBesideADeadOneRefusesAndPages` then raised no page. Such a map can change who holds the documents, which the model leaves out, so only a repair's copy lets it skip.

## What cannot be known

Suppose that a moved store saved a report with one other replica, and then lost its disk while that replica was silent. A store with a copy from the old machines now sees an empty disk and a silent peer.
It sees exactly the same after an ordinary move onto an empty machine beside dead stores, if the folder had missed their repair. At first it therefore went on.
In `TestAMovedStoreThatLosesItsDiskBesideASilentOneHidesNoReport`, a default read then counted 0 of 50 saved closures.

| Option | Outcome |
| --- | --- |
| The moved store notes in its node's folder that it has served | Not built. A folder can be lost with its disk, and a fresh copy of it says that the store never served |
| Compare the time of the move with that of the repair | Not built. It trusts the wall clocks of an operator's machine and of a former site |
| The move says which machines are empty | Not built. It is safe only if the default is to refuse, so it adds a flag to the option below. `entente sync` before the move already gives the same certainty |
| Each copy records which stores it fenced | Not built. It changes the disk's notes, and helps a drain but no repair, whose dead store was never fenced |
| Declare a loss at once | Not built. A store is taken for dead within milliseconds, so a restart during a move would leave a false loss in every later answer |
| **Wait for the silent store, or for the operator** | Chosen |

An emptied store that has moved no longer renews a copy. The partition refuses, and `no_majority` names both ways out. If the silent store returns, the map settles with no loss.
Otherwise `accept-loss` or `restore` asks each store which disks hold it up, and declares their loss. That document lets the copy finish, so whoever takes the copy's word also learns of the loss.

The price falls on one kind of move: signed offline from a folder that has missed a change of map, onto an empty disk, beside a store that is gone. It now needs `accept-loss`, though nothing was lost.
The same move finishes by itself if the store keeps its disk, or if the folder was in step. Three tests run all three ways.

The model had kept the two faults apart. I first let every history have both, and then made a store fall silent at each loss. Neither found the fault in 20,000 histories, and the first history that needs the moved stores to be heard went from 1,408 to 17,309.
So a further set of histories begins with the split, and goes on at random.
