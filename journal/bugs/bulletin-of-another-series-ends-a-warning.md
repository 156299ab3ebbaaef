# An old or mistold bulletin ended its issuer's warning

**What.** `06-01-2027`, typed in after the closure `07-01-2027`, gave a clear bridge. So did any UUID that ends in a digit, the withdrawal of an old notice, and a second crew that retold the closure's own bulletin as "open".

**Found by** a model acting as a tester, on running programs, as gaps in [an earlier fix](unnumbered-bulletin-typed-late-ended-a-closure.md).

**Cause.** That fix asked whether the all-clear had a serial, and not whether the warning was of the same series. It spared any name that a warning had, and every withdrawal.

**Fix.** A bulletin that is no warning ends only warnings of its own series. Under the warning's own name, only the source that first told it can. Otherwise the warning stands, and the fact is queued.

**Test.** `verdict` `TestAnOldBulletinThatIsTypedInLate`, `TestOnlyItsOwnTellerTakesBackABulletinsWarning`. The drill's model follows the rule.

**Cost.** The rule changed, within version 3. An issuer that changes the form of its names needs a ruling to end a warning of the old form.
A source that takes back its own telling, and then tells the warning again under that name, is still not heard: step 1 drops the third as a retelling. That half of the test is expected to fail.
