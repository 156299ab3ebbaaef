# A report that had waited for days made its road clear

**What.** An "open" from a broker's backlog, a replayed retained message, or a phone whose token was from before a power cut made its road clear for twelve hours.

**Found by** a model that tested the released programs from outside.

**Cause.** A stamp with no lower bound counted from its arrival, and nothing recorded why it had none.

**Fix.** Such a stamp now has a [wait](../waits.md). A store works it out from every sign in the request, and the clients send the token `unknown` for what may be of any age.

**Test.** `TestNoFactIsFreshPastItsTrueAgeUnlessItsSenderGaveNoSignOfWaiting` tries 20,000 seeds. `TestAReportThatWaitedIsAgedAlikeInBothNetworks` follows five stories to a partner.

**Cost.** An all-clear from a backlog of even a few seconds is overdue until its sensor speaks again, and so is a device's first after a gap of unknown length. An agent of an earlier release gives no sign of a backlog that has no dates, and reports that are already stored have no wait.
