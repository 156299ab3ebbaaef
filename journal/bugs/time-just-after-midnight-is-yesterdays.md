# A time just after midnight was taken for yesterday's

**What.** A model acting as tester found it. On a machine that read 23:57, `--time 00:02` made a closure a day old.

**Cause.** The nearest day was sought only backward.

**Fix.** A time that is up to two hours ahead, across midnight, is refused like any that is still to come. So is one that comes twice as summer time ends.

**Test.** `cmd/entente` `TestATimeOfDayIsTheNearestOne`.

**Cost.** A time of day from over 22 hours ago needs its date.
