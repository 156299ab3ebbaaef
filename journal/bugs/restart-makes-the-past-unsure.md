# A restart made the whole past unsure

**What.** After a restart, every answer about the run before said that more had arrived. After another store took over a partition's checkpoints, that was so of the things that changed next.

**Found by** a model that tried the console.

**Cause.** A store that had not seen the time before could give its first entry no lower bound.

**Fix.** Each store remembers until when it lacked each document, and the journal's keeper asks a majority. For reports nothing needs to be handed over: one whose stamp ends after the time asked for had not come by then.

**Test.** `TestThePastStaysSureWhenItsRecordersChange`, and `TestMergesAndThePastOutliveDeadStores` in a browser.

**Cost.** One round of calls when the journal changes hands with documents unsaved. An export of the past reads the records that may have come, until it finds one.
