# The read that met a damaged picture missed a twin

**What.** After a power cut emptied a picture's files, the first read showed `bridge/A7` as open and in no queue, beside the closed `bridge/a7`.

**Found by** a model that tested the released programs from outside.

**Cause.** The search for odd names does not pull records. When it met damage, it emptied the partition, tried again, and found nothing there. The backfill of spellings would have taken that for the end of its work.

**Fix.** Its bookmark has the partition's generation, and it catches up when that has changed.

**Test.** `TestOddNamesAreFoundByTheReadThatMeetsDamage`.

**Cost.** That read waits for the rebuild.
