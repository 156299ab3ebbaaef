# A lowered limit lost to a laxer one from before its row

**What.** A row went from 20 t to 5 t under one time. The next list added a note, or corrected it to 6 t, and a senior's 40 t of a month before was settled, though queued.

**Found by** a model that tested the day's fixes on the real programs.

**Cause.** The 5 t was [dated by its list](lowered-limit-kept-its-age.md). The next report was no stricter, so it was taken to end a redated restriction, and given no age.

**Fix.** That dating is undone: a limit keeps its row's time.

**Test.** In `TestWhatIsLeftUntouchedOpensNothing`, "and when its row changes again, no older limit returns".

**Cost.** A limit that is lowered under its old time can lose to a laxer report since that time, in no queue.
