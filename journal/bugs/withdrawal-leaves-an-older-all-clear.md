# An agent's withdrawal left an older all-clear

**What.** A device said `closed`, withdrew it, and handed over an `open` dated ten minutes before. Both networks showed the bridge clear. So they did with no closure, if a backlog began with another dated report.

**Found by** a model acting as a tester, on running programs.

**Cause.** The agent asks what each of its boots says. The store judged each boot alone, and answered with the closure that the withdrawal had already ended. In the backlog, the all-clear was sent out of turn, and its date was tested only if the withdrawal was saved first.

**Fix.** The store answers from those of a boot's reports that still count beside the witness's other boots, at home or abroad, if any do. The agent tests the date whichever is saved first.

**Test.** `field` `TestAWithdrawalLeavesNoOlderAllClear`.

**Cost.** That read judges the witness's claims twice more.
