# A first start and a new map no longer confirm a replica

## The problem

A restarted replica is unconfirmed until it has caught up with every other one. Three exceptions guessed instead: a disk that had never run, a partition that the store did not hold as it started, and a settled map that no longer named the absent store.
`TestARollbackBesideAnAbsentStoreIsLabelledUntilItReturnsOrIsGivenUp` hides closures on one absent store, and then adds, drains, restarts and repairs at random while it reads. Eleven of its twelve seeds showed a closed bridge as open, with no label.

## Where the doubt lives

| Option | Outcome |
| --- | --- |
| Each replica remembers whom it waited for | [Built earlier, and it failed](rollbacks-and-moves-left-open.md). It needs durable notes, a field in the barrier, and a way for the operator to end it on every replica |
| The store that settles a map suspects a loss if the new replicas are unconfirmed | Not built. A replica that was only cut off is rightly confirmed, copies from the old disk, and passes that copy on with no mark. So the flags at the end do not show the doubt |
| No copy finishes without the absent store | Not built. Every replica is copying under a new map, so the partition would stop |
| **The first copy that needs the doubtful majority suspects a loss, before it finishes** | Chosen. It is the rule that a lost majority already follows. The document is durable, spreads with the copy, labels reads, holds import points, and ends with `accept-loss` |

The suspicion is named for the absent store and the map, and covers all that the store held. Publishing beside a dead store waits out a lease, so a document for each batch of partitions would have kept the later ones waiting.
A partition that keeps its replicas needs none, as its reads still count the absent store. The absent store ends the suspicion once a majority has all that it holds.

`node retire --abandon` does not end it. That command shuts out a key, and is run by rote after a replacement. It would turn a labelled answer into an all-clear that nobody had decided on.

## A new store

Without the first exception a new store looks like a restarted one. Then `node add` beside a dead store, followed by `node drain`, would need `accept-loss`, though nothing had restarted.
Nothing is saved under a map until a majority of the last has it on disk. So a store that has held a lease in this life, under maps that did not give it a partition, has acknowledged nothing there that matters. A map waits for its new stores to have done so.
The old rule asked only for the peers in reach, which may be none.

## What it costs

- A new network shows nothing as clear in a partition until all of its replicas have run.
- Once a store has restarted beside a dead one, replacing that one pages, and nothing of its partitions is clear until `accept-loss`. Answers then keep a `loss` field for good. With no restart nothing changes (`TestMapsChangeBesideADeadStoreWithNoDoubtIfNoOtherHasRestarted`).
- Such a copy waits for the next round of declarations, which is at most 250 ms away, and for up to 2 s if the silent store is not yet taken for dead.

## Wrong guesses

- I expected the first start to cost nothing once every store was up. A store that had started before a peer asked it again only 300 ms later, and a store that stopped in that time left answers unconfirmed. A peer's first call now starts a round at once.
- A read checked for suspicions only after its barrier. A hand-over could end one in between, so it now checks before too. No test showed that.

## What is left

A store that returned with an empty disk confirmed the others, and ended its suspicion. That was excused as two failures among three, but P1 has such a network say so. [It was mended later](bugs/emptied-store-confirmed-an-old-disk.md).
