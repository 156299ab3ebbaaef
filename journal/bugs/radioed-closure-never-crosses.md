# A radioed closure never crossed

**What.** A model acting as tester found it. A dispatcher repeated a closure whose original had not come. It stayed at home for good, and the partner showed the bridge open.

**Cause.** By design: the original might have proved to be home-only.

**Fix.** A report stays at home [only on what is held](../home-only-derivations.md#what-is-not-at-hand). `entente held-back` releases those that were kept. The test devices no longer say `shareable`.

**Test.** `api` `TestWhatSpeaksOfAHomeOnlyReportStaysHome`, `TestTheOperatorReleasesWhatWasHeldBack`.

**Cost.** A repeat that comes before its home-only original now crosses. Each repeat asks every partition. Its speed was not measured.
