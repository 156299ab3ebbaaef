# Evidence of an old disk

## The problem

A rollback looks like a restart, and only a witness tells them apart. Release 0.3.0 asked whether *any* store recalled a token, kept one floor for each era, and kept marks only among the replicas of a partition.
That hid three kinds of rollback on real processes (24, 16 and 40 of 40 closed bridges read as open), and invented others.

## Choices

| Question | Option | Outcome |
| --- | --- | --- |
| Who keeps a store's marks | Every store, by the lease's waves | Not built. Each store's notes, which are saved every second, would grow with the network |
| | **Its replicas, and two stores outside them** | Chosen. It is the ordinary comparison, of no partition |
| What a store recalls | One floor an era, and the gap at its last start | Not built. A second restart would forget the gap |
| | **The stretches in which it ran** | Chosen. A pause or cut of over 20 s leaves a gap too, so a store that missed the writes does not vouch for them |
| When it inherits a peer's | At the end of a refill | Not built. A store that was only down would keep its gap, and two such gaps beside an emptied signer look like a rollback |
| | **Whenever it has caught up with all its peers** | Chosen. It takes only what some replica of *each* of its partitions recalls, or a sound neighbour would cover for a group that was rolled back |
| An old signer whose replicas all have a gap, while other stores recall the token | Declare a loss | They may only have been down, so it is **suspected** |
| A restarted replica beside an absent one | Refuse | It would stop a network of three at the first restart beside a dead store |
| | Call the answer `stale` | A stale answer needs no lease, and is never given unasked |
| | **`unconfirmed`, with nothing clear** | Chosen. The barrier first tries the replicas that it did not need |
| A former machine's marks, logs and tokens | Go by the dates | A snapshot of a machine puts its clock back too, which would hide a true rollback |
| | **By the date and the address** | Chosen. To hide a rollback now takes a move onto old disks, a restart in the lost stretch, and slow clocks at the new site |

## Wrong guesses

- I first let a replica count again as soon as it had got back a bad block. `TestOneBadBlockBesideADeadStoreStopsOnlyItsPartition` demands that it waits for its peers, so the knowledge only spares it the declaring of a loss.
- A replica that a map had brought was at first confirmed at once. But it may have copied from the old disk, so it takes over its sources' doubt.

## What is left

An unconfirmed network still advances its import point at its partners, and still counts the restarted store toward a lease. Holding either would stop a network that has one dead store and has lost nothing.
The label ends once a settled map has taken the partition from the absent store, though that store may yet hand something over.
