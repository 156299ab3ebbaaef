# A dead gauge's last reading was fresh when its list was first loaded

**What.** A depth of three days before was clear for 12 more hours.

**Found by** a model that tested the released programs from outside.

**Cause.** Its doubt, at the list's time, vouched for it.

**Fix.** That doubt states the row's own deadline as its end.

**Test.** `TestAListLeansToCaution`.

**Cost.** None.
