# A relay could not order networks that had once met

**What.** Two of three networks lost their link, and one restarted. A day later a fresh limit of 3 t lost to yesterday's 40 t: settled, in no queue.

**Found by** a model acting as a tester, with clock faults on running networks.

**Cause.** Once two networks had any crossing, only their own counted, and those cannot be carried forward over a gap. Networks that had never met were better off.

**Fix.** An era that has had no meeting with the other network is related through relays, as if they had never met. Taking the better of the two bounds always was not done, as it would give a relay a say between eras that have met.

**Test.** `TestARelayRelatesAnEraThatItsNetworkHasNotShown`.

**Cost.** Part of version 3 of the verdict rule. A relay that lies about its clock can now distort the order of such eras, until they meet.
