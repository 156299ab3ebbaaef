# A rotation from an old folder voided settled maps

**Found by.** A model acting as tester, on real processes.

**How it showed.** After `rotate --offline` from a copy that had missed three maps, default reads lacked 23 of 1,000 saved closures.

**Cause.** A rotation voids what it does not list, so map 1 was in force again and the newer stores were shut out.

**Fix.** The door refuses a rotation of home's root that would void a map, a move, the end of a pause or the key of a node in use, and the API first
gathers a majority's documents. Making maps last was not enough, since the new stores' credentials go too; making those last would let a thief's
outlive a rotation. An empty store that starts from such a folder has nothing to check it against, and still lets it in.
Maps therefore last as well, so that reads then fail and do not lack reports.

**Test.** `TestARotationFromBehindUndoesNothingThatIsInUse`.

**Cost.** Such a rotation must be followed by another, which keeps what it left out.
