# An all-clear with an age ended a later closure that was saved after it

**What.** A crew closed a bridge under an old token, and then entered "open" with an age of 30 minutes. The all-clear was saved first, and the bridge was clear.

**Found by** a model, in [its own fix](older-all-clear-ends-a-closure-with-an-old-token.md).

**Cause.** That fix widened the all-clear's stamp against the closures that were already saved. Nothing stored said that it had an age.

**Fix.** [Now something does](../backdated-reports.md).

**Test.** `api` `TestAnAllClearThatWasSeenEarlierEndsNoClosureWithAnOldToken`.

**Cost.** See that page.
