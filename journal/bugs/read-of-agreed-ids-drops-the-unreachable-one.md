# A read of agreed ids left out the one that it could not reach

**What.** With two stores of five dead, a default read went back from 150 cm of water to 40, with no label.

**Found by** a model that checked a recorded load.

**Cause.** An id that could not be read stopped only an answer that could be an all-clear. But agreed ids share a verdict, so a hazard or a limit can be understated too.

**Fix.** A default read of an id that has links is refused unless all its ids were read. `stale=true` still gives what is in reach.

**Test.** `TestAReadOfAgreedIDsNeedsThemAll`.

**Cost.** A linked id's hazard now needs a majority of each of its ids' partitions, or a stale read.
