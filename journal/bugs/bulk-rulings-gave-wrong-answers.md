# Bulk rulings gave wrong answers

**What.** The default ruled a road dry. Two entries under agreed ids both ruled. A late try of an undoing was refused, and the undoing of nothing succeeded. A saved ruling came back as an error.

**Found by** a model that tested the released program.

**Cause.** Only words counted as all-clears. Entries were compared as sent. An undoing looked only at the last word. The read after the save failed the whole call.

**Fix.** The default is never a reading short of a hazard. Entries are compared under their first ids. An undoing is known by the ruling that it names, and by its request id. A saved ruling always has its id, with a warning if its fact cannot be read.

**Test.** `TestBulkRulings`, `TestASavedRulingIsAnsweredThoughALinkedIDCannotBeRead`.

**Cost.** One more round of calls for a bulk ruling.
