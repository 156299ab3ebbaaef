# A renumbered closure with a reset clock was dropped, or only queued

**What.** A device restarted under one boot name, with an earlier time on its clock, and said closed under a lower number. If it had kept its token the bridge stayed open in no queue. If not, it was open and queued.

**Found by** a model that reviewed the rule.

**Cause.** Its records are those of a retry that was stamped again.

**Fix.** The store tells them apart, since it holds a retry's first copy. One that is new, graver than a higher number and over 10 s later loses its earliest. In the rule, a graver report with no earliest that arrives last now holds, whatever it reads.

**Test.** `api` `TestARenumberedClosureWithAResetClockIsShownAndARetryIsNot`; `verdict` `TestARenumberedClosureWithNoTokenHoldsThoughItHasAReading`.

**Cost.** A warning or restriction from a clock that is not `steady` now waits for a barrier and its partition's picture, as one with no `time_token_at` did. That was not measured.
A closure that really comes late contests its fact until the device's next report, and so does such a retry that an earlier release stored.

**Later.** That missed steady clocks, the first 10 s and the other lane. The store no longer touches the stamp: the rule has [one test of order](../devices.md).
