# A webhook's desk was never told of a reopened case

**What.** The sender delivered "closed" and died before recording it. The case reopened, the record still said open, and so nothing was sent. The other way round, a ticket stayed open for ever.

**Found by** the independent check of operations, at `1eb5fdd`, on every try.

**Cause.** A message was the difference from what had been recorded, which is not what the receiver knows.

**Fix.** A message's cases are recorded as in doubt before it is sent, and a case in doubt is news whether it is open or closed. Sending the old message
again first was rejected, on paper: it would tell a desk something known to be out of date.

That left a sender that was paused while dialling, and delivered its old news after its successor's. A sender now reads the record again after it posts. If
its number has been taken, it puts the cases that it contradicts in doubt once more. If two senders in a row die at that moment, and the case changes
back both times, the third message has the first's id, and a receiver that drops repeats will drop it.
