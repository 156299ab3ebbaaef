# A message with its rows newest first showed the oldest

**What.** A sensor sent `closed` and, after it, its `open` of two hours before. The road was settled open, though queued.

**Found by** a model acting as a tester, on running programs.

**Cause.** Rows were numbered in the order of the message.

**Fix.** They are numbered in order of time.

**Test.** `TestAMessagesRowsAreTakenInOrderOfTime`.

**Cost.** None.
