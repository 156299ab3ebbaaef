# A read-only folder had a replaced disk marked as complete

**Found by** a model acting as a user, on the real program.

**How it showed.** `provision --if-new` failed at every start, but had by then told any empty disk that it had missed nothing.

**Cause.** It marked the disk first, and wrote the folder's note of that afterwards.

**Fix.** It writes the folder first, and takes the note back if the disk is certainly unmarked.

**Test.** `TestAnInitContainerDoesAllOrNothingAndMarksNoReplacedDisk`, of which 12 seeds in 20 failed.

**Cost.** A crash between the two steps leaves a first disk unmarked, so the store takes it for a lost one.
