# A thawed store showed an overdue road as clear

**What.** One store of three was frozen for 13 hours. It answered the reads that had waited for it with `clear`.

**Found by** a model that tested the released programs from outside.

**Cause.** A read aged facts by the store's own counter, which is corrected only at its next poll.

**Fix.** A barrier's reply carries the other replica's time. A store that is behind it asks a majority before it answers.

**Test.** `TestAThawedStoreAgesFactsByItsPeersTime`.

**Cost.** Some 20 bytes in each such reply.
