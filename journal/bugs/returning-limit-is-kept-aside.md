# A retained limit that returns after a withdrawal is kept aside

**What.** A sign retained a limit of 3 t, withdrew it unretained, and retained 3 t again. The fact stayed unknown, in no queue.

**Found by** a model acting as a tester, on running programs.

**Cause.** Nothing tells the last message from a bridge's replay. A withdrawal contests nothing, so a replayed limit would be settled.

**Still open**, by choice. The agent's status lists the message. A sensor avoids it by giving times, and retaining all of its messages or none.

**Test.** The known issue `returning-limit-is-kept-aside`.
