# A founder that went on alone was not told that it lost its newcomers

**What.** One of two founders was lost, and the other signed a version without it. An admitted crew's link closed, and nothing said why.

**Found by** a model that tested the released program.

**Cause.** A version keeps its newcomers only if over half of the founders sign it, so that none can take them from the others. The warning ignored that, and was given only while a draft waited, so the last signer never saw it.

**Fix.** `treaty sign` and `treaty status` name each member that a version would lose or has lost, and say how it returns. The rule stays, since two founders that each go on without the other cannot be told from one that is lost.

**Test.** `TestAFounderThatGoesOnAloneIsToldWhomItLosesAndCanAdmitThemAgain`.

**Cost.** The crew's reports still wait until it has asked again and been admitted. The last signer is told as it signs, and not before.
