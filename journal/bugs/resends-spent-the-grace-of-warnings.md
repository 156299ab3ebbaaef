# Resent warnings kept new ones out

**What.** A source at a limit may pass 128 warnings, and then one a second. If it sent a longer batch again whole, the first warning took each second's pass, and the last never got through.

**Found by** a model that was reading the limits.

**Cause.** Each pass was paid for alike, at each limit and each try.

**Fix.** A store knows the reports that have passed. One pays once for all its limits, and its resends, which take room too, have an allowance of their own.

**Test.** `TestResendsSpendNoGraceThatNewWarningsNeed`.

**Cost.** Up to some 5 MiB in a store with sources at a limit, which can each write up to five times as much as before.
