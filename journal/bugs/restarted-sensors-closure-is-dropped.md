# A restarted sensor's closure was dropped

**What.** A sensor counted its keys from 1 again, and its closure was acknowledged and never sent.

**Found by** a model acting as a tester, on running programs.

**Cause.** A known key was proof of a repeat.

**Fix.** From a broker, a known key that is not its topic's last word is held for 250 ms, and then sent in doubt unless another follows it. `report` and `pipe` still answer `again`, since their producer can hear that.

**Test.** `TestAKeyThatComesAgainAfterAnotherWord`.

**Cost.** The fact is contested, and queued, until the topic's next live message. Each doubt adds a report, and often a withdrawal.
