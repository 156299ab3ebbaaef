# A bulletin that was told again stayed ended, in five more ways

**What.** A name was told as closed, as open, and as closed again. The fact stayed open in no queue if the teller had restarted, if another source told it, or if a crew had seen it open in between. So did a restriction after a withdrawal, and 100 cm after 35 cm.

**Found by** a model that reviewed the rule, and a model acting as a tester.

**Cause.** A bulletin is as old as its first telling. Step 3.9 read one session, left the warning its first age, and took null for graver than a restriction.

**Fix.** Step 3.10 makes the last telling a flagged entry, with its own stamp and no weight. It holds if one witness told both values, and otherwise queues the fact. Busy facts freeze no telling of such a name.
Random facts that are full of echoes showed that a ruling on a summary could not name a flagged telling, since a row gives it no name. Its likeness now has none.
The same cause let a ruling overrule a closure that was told again after it, and let two facts with one digest of inputs differ, at seed 40183 of the simulation. Each last telling of a name that has two values is now an input.

**Test.** `verdict` `TestAClosureThatIsToldAgainAfterARestartOrByAnotherSource`, `TestABulletinThatIsToldAgainIsHeardWhateverCameBetween`, `TestWhatIsLeftSupersededChangesNothing`, and every property on those facts.

**Cost.** A true late echo of a name that has had two values queues its fact. A busy fact keeps more tellings warm. Neither was measured.

**Left open, and [mended since](../ordering-bulletins.md).** `retold-closure-stays-ended`. From another source the value stays, or an echo would flip a fact, against promise 7. A network's row must be made from its own claims, so step 3 cannot see
that another network took the name back. Step 4 could, but a row leaves out retellings, and no network can know which of its own would matter. A telling at a new level cannot be flagged, since it may raise the bulletin's teller class.
