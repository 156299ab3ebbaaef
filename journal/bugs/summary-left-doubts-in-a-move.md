# A summary left doubts after a rollback in a move

**What.** In seed 760027 of the simulation, a summary ended without its records in one partition, just after one of its origin's stores had been rolled back during a move. The simulation took its doubts for reports that nobody made.

**Found by** the simulation.

**Cause.** Not traced. Either the summary had reports that were never saved and went in the rollback, and then the doubts are right and the check is not, or it was given up too soon.

**Fix.** Not mended, and not tried, for lack of time.

**Test.** None. Seeds do not always replay.

**Cost.** None.
