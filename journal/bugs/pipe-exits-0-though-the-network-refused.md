# `pipe` exited 0 though the network refused

**What.** The refusal came while the input was still open.

**Found by** a model acting as a tester, on running programs.

**Cause.** Only the last attempt's refusals counted.

**Fix.** A command looks up its own numbers among the refusals.

**Test.** `TestACommandLearnsOfARefusalThatAnotherProcessMet`.

**Cost.** None.
