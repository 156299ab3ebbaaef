# A shared ruling passed for the first try of a home-only one

**What.** An officer shared a timed "open", and sent it again with `home_only`. The answer was 200 and `shares: nothing`, while the partner still went by it.

**Found by** a model acting as a tester of the fix that caused it, on real processes.

**Cause.** The search for a home-only first try matched the home part of a ruling in two parts.

**Fix.** A home part that names its author's last shareable ruling, of the same value, is no such try. The request gets a 409.

**Test.** `api` `TestRulingsThatHaveAPartAtHome`.

**Cost.** A true retry could get that 409 too, until [a later fix](private-rulings-retry-is-refused.md).
