# The simulation took a broken stream for a refusal

**What.** Seed 503 said that a network refused a read, with trouble at only one store.

**Found by** the simulation, in one seed of some 450.

**Cause.** Its log shows that store killed at the very instant, 0.3 s into a read of a thing's history. The Go client fails over only before it has yielded anything, which is for the first 64 KiB. After that a break is an error, as documented.

**Fix.** The simulation's reader starts again once, and only if the stream had yielded and a store that had answered the call was stopped during it. Any other failure still counts, and so does one of the second try.

**Test.** None of its own.

**Cost.** None.
