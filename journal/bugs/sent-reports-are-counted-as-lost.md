# Reports that had arrived were counted as lost

**What.** An agent was killed while it drained 300 reports, and then lost `agent.db`. All 300 arrived, and its status said that 149 were lost.

**Found by** a model acting as a tester, once. The model that fixed it repeated it on running programs, by killing the agent as its spare shrank.

**Cause.** The spare drops sent reports before the commit, and the note's count falls only after it. The salvage took the difference for a loss.

**Fix.** The note's count is lowered before the spare is rewritten.

**Test.** `field` `TestReportsThatWereSentAreNotCountedAsLost`.

**Cost.** One more small write. The note is not synced, so after a power cut and damage together the count can still be too high.
