# A leaver's closure stayed behind its sharing rule

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A member restricted substations in a cut, and left. Its closure of a road never crossed, and the others showed the road clear.

**Cause.** Mixed logs were copied only for present partners. The last reports counted them as lost, and ended with no error.

**Fix.** The leaver copies the listed spans as it serves them, and signs an inventory for that reader. A failure keeps the parting open.

**Test.** `TestALeaverHandsOverTheBacklogThatItsRuleHasMixed`, `TestARuleThatFollowsALeavingCopiesNothingLater`.

**Cost.** The backlog is written again at the leaver, which needs a majority that can write.
