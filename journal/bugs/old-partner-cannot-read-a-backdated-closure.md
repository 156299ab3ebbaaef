# A partner on 46fe55e could not read a backdated closure

**What.** A closure with an age or a date crossed as `unreadable`, under another id, and the partner showed the bridge open.

**Found by** a model acting as a tester of that day's changes to the rule.

**Cause.** The mark is in the confidence, which that release takes for a later format.

**Fix.** A warning is marked only once every partner has signed that it reads marks.

**Test.** `TestAWarningIsMarkedOnlyOnceEveryPartnerCanReadIt`.

**Cost.** One statement for each upgraded network. Warnings saved before then stay plain, and [the rule orders them as such](../backdated-reports.md#a-partner-that-has-not-upgraded). The partner still queues other backdated values as unreadable.
