# `entente same` landed on reports that came after its dry run

**What.** An officer read a dry run that opened nothing. A closure came, and the real run then lifted it.

**Found by** a model acting as a tester. The console already sent `seen`, and the command did not.

**Cause.** The two runs are two processes, and nothing passed from the first to the second.

**Fix.** A dry run gives each pair a digest of what it would open, which the command keeps in the user's cache folder. A later run tries those pairs again, leaves out each that would now open something else, and sends the rest with `seen`. A flag was rejected, since it protects only those who remember it, and a digest of the whole file, since people delete rows after a dry run.

**Test.** `cmd/entente` `TestALinkLandsOnlyOnWhatItsDryRunShowed`.

**Cost.** A run that follows a dry run judges its pairs twice more. A run with no dry run, or by another user, is not checked.
