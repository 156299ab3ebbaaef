# A bad side field dropped a gauge's flood

**What.** The agent kept a whole MQTT message aside, depth and all, for an unreadable battery level or position.

**Found by** a model acting as tester, on the real programs.

**Cause.** It read a message as strictly as a file, which its loader can mend and load again.

**Fix.** `ReadMessage` leaves out only the wrong cell. The message is still listed in the status.

**Test.** `TestABadFieldCostsAMessageOnlyThatField` in `internal/tool/fieldagent`.

**Cost.** None.
