# A webhook's interval started again with each sender

**What.** With `--every 10m`, a new secret brought a second message after 4 s.

**Found by** a model acting as a tester, on running programs.

**Cause.** Only the sender knew when it had last delivered.

**Fix.** A receipt records that, by its wall clock. Making every new sender wait a whole interval needs no clock, but would hold up alerts after each restart.

**Test.** `TestAChangedWebhookKeepsItsCasesAndItsInterval`.

**Cost.** One more write for each message. When another store takes over, a difference between their clocks shortens that one gap, or lengthens it by up to an interval.
