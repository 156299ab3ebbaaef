# A dead partition stopped lists of linked things elsewhere

**What.** With one partition down, the list of one linked bridge got a 503, though every replica of both its ids ran.

**Found by** a model acting as a tester.

**Cause.** A list of linked things reads a mirror, which is brought up to date with every partition.

**Fix.** If that fails, a list that names its ids gathers their groups, as a read of one thing does, and lists a picture in memory of just those rows. Scoping the mirror itself would not do: with many links, each partition's mirror rests on every other.

**Test.** `TestAListOfOneThingNeedsOnlyThePartitionsThatItLeadsTo`.

**Cost.** Such a list first waits for the mirror to fail. The queue, a kind's layer and an export of one thing still need every partition.
