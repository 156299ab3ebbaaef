# A request between stores that was cut short was refused

**What.** It was not seen on running programs. A refusal is final, so a device would have taken its report out of the outbox.

**Found by** a model acting as a tester, by reading the code.

**Cause.** Any failure to read a request was `ErrRefused`.

**Fix.** A failure of the link is `ErrUnavailable`.

**Test.** `TestARequestThatIsCutShortIsNotRefused`.

**Cost.** None.
