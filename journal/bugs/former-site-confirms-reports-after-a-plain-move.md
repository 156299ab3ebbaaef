# Two sites confirmed reports after a plain move

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A site was rebuilt with no `--take-over`. The former one came back, and confirmed 50 closures that the network never got.

**Cause.** The default was neither a takeover nor a rehearsal, and the new site served anyway.

**Fix.** A loss that follows the move or drain of most stores names the site number that it waits for. Until the root signs that or a rehearsal, the site confirms no report, and gives no default read or import point. See [the options](../rebuilt-sites.md).

**Test.** `TestARebuiltSiteConfirmsNothingUntilItIsToldWhatItIs`, `TestALossLongAfterAMoveWithTheDisksNeedsNoTakeover`.

**Cost.** A rebuilding with no flag needs one more command. Each store signs one memo for each address.
