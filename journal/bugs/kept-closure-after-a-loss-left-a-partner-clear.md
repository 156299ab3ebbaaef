# After a loss, a kept closure left the partner clear

**Found by** a model acting as a tester, on the real program.

**How it showed.** A crew's all-clear crossed after the last backup, and every disk was lost. The crew's closure was then kept at home for what it cited. The partner showed the bridge as clear beside an import point past the closure: for 17 s on a link, and for two rounds of drives.

**Cause.** Whether a notice is owed was judged by what home held, though only the partner had the all-clear.

**Fix.** A partition that has had a loss, and has a kept warning or withdrawal, gives a partner no point until that partner's copies are back and nothing is owed. Saving a notice regardless was rejected, since it would name a thing that may be secret.

**Test.** `TestAfterALossAPartnerHasTheNoticeBeforeItsImportPointPassesAKeptClosure` and `TestAfterALossADriveGivesNoPointBeforeTheNoticeOfAKeptClosure`.

**Cost.** That point stands still for up to 30 s more on a link, and with drives until one has come from the partner. The partner's list must be dated after the loss, so a slow clock there prolongs the wait. A relayed point waits for every partner. A network that has retired a stolen key does not wait for the copies, so the fault remains there.
