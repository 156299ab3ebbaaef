# A retried hazard ended a graver one

**What.** A device with no clock retried "35 cm" under a newer token, and another crew's later "200 cm" was set aside.

**Found by** a model that tested the released programs from outside.

**Cause.** Such a warning may have been said anew, and so was given its whole new stamp.

**Fix.** A number gets a stamp that is true either way: no lower bound, and an unknown wait.

**Test.** `TestARetriedWarningIsProvablyLaterThanNothing`.

**Cost.** A number that really is said anew, under an old number and with no reading, is timed as its first copy beside other sources' reports. That was already so unless its new stamp was the narrower.
