# A recall left an all-clear abroad with no notice

**Found by** a model acting as a tester, on the real program.

**How it showed.** A crew's all-clear crossed. Its kept closure got a notice, which was withdrawn when a shareable closure came. That closure was recalled, and the partner showed the road as clear, in no queue.

**Cause.** A notice's number came from the kept report's stamp, so none could outnumber the withdrawal. Before recall, a replaced all-clear could never stand again.

**Fix.** A notice takes a number above its witness's withdrawals, and no earlier bounds than theirs. With only the earliest bound raised, the first withdrawal read as later than the second, and queued the road after a new all-clear.

**Test.** `TestAnAllClearThatStandsAgainIsQueuedAgain`. `TestANoticeIsGivenAgainWhenWhatEndedItIsRecalled` has whole stores, and showed the fault of the bounds, but passes without the fix.

**Cost.** A replica that has a notice's withdrawal, and lacks its reason, may give one more notice. The next round withdraws it.
