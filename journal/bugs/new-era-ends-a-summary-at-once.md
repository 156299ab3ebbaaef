# A new era ended a summary at once

**What.** In one run of the simulation, a summary ended without its records and left two doubts, though nothing was lost. Its origin had begun a new era half a second after the summary was made, when a majority of its stores restarted.

**Found by** the simulation, once, on a build that was not committed. So the run cannot be replayed.

**Cause, as far as it is known.** A summary is given up once an import point, or a later summary that has less, is five seconds past it. Any point of a later era counted as that far past.
A test of the holder alone shows this. It is only inferred that the simulated run went that way: its log fits, but does not say which point ended the summary. A story of six such restarts beside summaries passed 16 seeds on the old code.

**Fix.** A point of another era must be five seconds into that era.

**Test.** `TestANewEraLeavesNoDoubtAtOnce`, which failed first.

**Cost.** A summary whose records really are lost stands for up to five seconds longer after its origin restarts.
