# A token that was fetched late made a held all-clear end a closure

**What.** A device fetched a token just before it sent a report of three hours ago, with `observed_at` and no other reading. The report was stamped as new, and ended a later closure.

**Found by** a model that tested the released programs from outside.

**Cause.** With no second reading, `observed_at` was compared with nothing.

**Fix.** It is compared with the token's label. A reading over 10 s before that takes the lower bound away, with a warning. A hold that a fast clock hides, or a batch with no reading, gives the very bytes of a prompt report.

**Test.** Two rows of `TestBracket`, and `TestNoFactIsFreshPastItsTrueAgeUnlessItsSenderGaveNoSignOfWaiting`.

**Cost.** A prompt sender with a slow clock must send `sent_at` or `time_token_at` for its reports to be provably later than others.
