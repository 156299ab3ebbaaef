# An old bulletin that was typed in late ended a closure

**What.** Monday's all-clear, typed in after Tuesday's closure with no age, replaced it, in no queue.

**Found by** a model that read the rule.

**Cause.** Bulletins with neither edition nor serial were ordered by when they were told.

**Fix.** Such an all-clear ends no warning of another name. It is flagged, and queues the fact.

**Test.** `TestAnOldBulletinThatIsTypedInLate`.

**Cost.** One that is truly the newer is queued too, even with an age, which a verdict cannot see.
