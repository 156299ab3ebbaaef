# One old disk was taken for a rolled-back network

**What.** A network in which one store had been rolled back declared that all had, and refused default reads until an operator ended the loss.

**Found by** the simulation, in 2 of seeds 1 to 100 and 2 of 8 runs of `TestARollbackInAMoveLosesNothing`.

**Cause.** The only store that still had the reports was away, and a new map drained it and settled. When the partner handed the reports back, the
replicas of that map were asked, and all lacked them. The first suspect was the wait before a network fetches its own reports, just cut from 15 s to 3 s.
That only let the partner win the race against the returning store.

**Fix.** Every store that ever held the partition must have answered, handed over or been retired before a rollback is declared.

That left the opposite fault, which was there already: with any replica away nothing was said at all, and storing the block used up the evidence. Stores that are
restored from snapshots start one by one, so this is a likely way for a true rollback to go. But the sealer is proven old whoever is away. It now doubts its own disk, as if a
peer had caught it, and counts toward no majority until it has refilled.

That was not enough. On a running network with every store rolled back, the third started 45 s late, found that it lacked nothing that its peers remembered, and the network went on as
whole with only a ticket and a lost enrolment. So the block is also held back, and the sealer remembers why it doubted itself, since the partition's importer changes when the third returns.
Holding it until all can answer would let one dead store keep a closure out. It is held only while the sealer refills, when three replicas have no majority anyway.
With five replicas, or a drained store that never returns, the sealer refills at once and that ticket is all that is raised.

**Beside it,** two smaller ones:

- `accept-loss` could succeed and report a 409. The client put the call to two stores, and the slower found no open loss. It is now harmless to repeat.
- The simulation's `trouble` kept its caller's slice, which one fault went on to edit. So it crashed on a nil store, and the store that had been overwritten stayed
  in trouble for good, which excused refusals that should have failed the seed.
