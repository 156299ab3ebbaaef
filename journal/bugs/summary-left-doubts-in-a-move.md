# A summary left doubts after a rollback in a move

**What.** In seed 760027 of the simulation, a summary ended without its records in one partition, just after one of its origin's stores had been rolled back during a move. The simulation took its doubts for reports that nobody made.

**Found by** the simulation.

**How it was traced.** The seed failed again at its first replay on `df37a1cc`, with `-log info`. The store that was away was drained at 24.5 s, and the others founded an era under the new map at 25.2 s.
The partner gave up its summary of partition 138 at 28.1 s. At 29.2 s the drained store came back, and handed over one record of that very partition.

**Cause.** A new map confirmed the rolled-back replica, so the origin gave points that left out what only the absent store held. The summary covered such a record, and took it for lost.
The doubts were right by the origin's word, and no report was lost in the end. The log does not show whether an import point or a later summary carried that word.

**Fix.** None in summaries. A new map no longer confirms a replica, so no point passes such a record until its store is back or the loss is accepted.

**Test.** The simulation no longer lets any import point pass a record that only an absent store holds. `TestASummaryOutlastsARollbackInAMove` tells the story beside a summary, and passed six seeds.
It was not run on the old code, and the seed itself tells another story on the new.

**Cost.** None.
