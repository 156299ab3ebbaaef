# A store that was short of memory threw its fetches away

**What.** With `--memory 2GiB` the real storm's stores passed their mark dozens of times. After 264 s the links had carried 2.0 GB, for 93 of 119 million reports that take 1.4 GB in all.

**Found by** the drill, and a model that studied it.

**Cause.** Blocks that arrived while memory was short were refused. Their fetch went on to its end, and was then made again after a growing wait. Both ends did the work twice, which kept them short.

**Fix.** A fetch that has begun is stored, and no other begins until there is room. Having the fetch wait with its bytes was the other option. It was not built, since an unread stream pins its sender's memory, and two stores that are short would each hold the other so.

**Test.** `TestAStoreThatIsOftenShortOfMemoryFetchesItsBacklogOnce` and `TestAStoreThatStaysShortOfMemoryBeginsNoFetch`. In the first, a backlog of 3.2 MB took 17.5 MB and 270 s before, and now takes 3.2 MB and 21 s.

**Cost.** A store that is short may still take what its streams have in hand, and warnings that a watch encloses for a full account. This does not make the full storm fit in 2 GiB, which has not been run again.
