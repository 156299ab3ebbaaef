# A closure that was said anew was not heard

**What.** A gate with no clock and a fixed boot said closed, and a crew later said open. The gate restarted and said closed under its old number. The road showed clear. No release had this fault where the new stamp was the narrower.

**Found by** a model acting as a tester, on running networks.

**Cause.** [An earlier fix](retried-hazard-ended-a-graver-one.md) took the lower bound from every such warning, and the narrowest copy stands for all.

**Fix.** A warning in words keeps its new stamp again. A device has few words, so the same one under the same number may well be news. The very same measurement is likelier a retry.

**Test.** `TestAWordedWarningThatIsSaidAnewHasItsNewStamp`.

**Cost.** A retried "flooded" can again end a later "closed", though the fact stays a hazard. A closure whose new stamp is no narrower than its first is still timed by the first.
