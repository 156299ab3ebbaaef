# An upgraded clone ended its twin's closure

**What.** Two clones from 0.4.0 were upgraded, and the busier one's "open" ended the other's new closure. A folder that had taken a new name could also withdraw none of its earlier all-clears.

**Found by** a model, as tester, on the real program.

**Cause.** After an upgrade or damage, a folder claimed every lower number as its own, on any fact.

**Fix.** It goes by the words that 0.4.0 kept. It claims another report only when a store names it, and only if that is from before the folder lost track, by both number and time. It also begins a boot that is related to its first, since 0.4.0 left two clones' boots unrelated once either had rebooted. A closure from such a boot is still unguarded: it has the bytes of one from a folder that was lost and enrolled again, which must be able to reopen it. A withdrawal under a new name also ends the all-clears of the old.

**Test.** `TestAnUpgradedAgentEndsItsOwnClosuresAndNoTwins`, `TestClonesThatRebootedUnderRelease040` and `TestAWithdrawalUnderANewNameEndsTheAllClearOfTheOld`.

**Cost.** One more try on a fact that the folder has forgotten. If that report's date was ahead of the agent's clock, the agent takes a new name.
