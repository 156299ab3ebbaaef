# An old bulletin that was told late ended a newer closure

**What.** A desk passed on an issuer's "closed", and an hour later the morning's "open" of the same name. The road was clear, in no queue.

**Found by** a model that tested the released programs from outside.

**Cause.** Under one name, a teller's later telling took back its own graver one, though nothing says which message is the newer.

**Fix.** A milder value of the same name is treated as it already was from any other teller: the warning, restriction or limit stands, and the fact is queued. Its own teller can still withdraw it.

**Test.** `TestOnlyItsOwnTellerTakesBackABulletinsWarning`, and the drill's model of the rule.

**Cost.** A true reopening under the same name has the same records. It now needs a later serial or edition, a withdrawal, a report or a ruling. Two warnings of one name are still taken in the order of telling.
