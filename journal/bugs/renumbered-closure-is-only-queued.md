# A renumbered device's closure was queued, and not shown

**What.** A device with no token or clock said "open" as number 900, restarted under the same boot, and said "closed" as number 1. The road showed open, in the queue.

**Found by** a model, in [an earlier fix](renumbered-with-a-reset-clock.md).

**Cause.** The same claims are left by a closure that came late, so the rule gave it no hold.

**Fix.** Where the higher numbers have no earliest either, the warning holds (step 3.5).

A model first let every warning hold that arrived later. A retry that is stamped again after a power cut, before its first copy is known, would then have changed the value, for any device.

**Test.** `verdict` `TestADeviceThatRenumbersWithNoTokenOrClockHasItsClosureShown`, `testdata/readings.txt`. The drill's model follows the rule.

**Cost.** The rule changed, within version 3. For such a device, a closure that really came late is shown too, until its next report. So is a retry that an earlier release stamped again, which was only queued.
A device that had a token before its restart, and has none after, was [mended later](renumbered-closure-with-a-token-and-a-reset-clock.md).
