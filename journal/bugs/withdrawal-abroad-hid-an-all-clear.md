# A withdrawal that stood only abroad hid an older all-clear

**What.** A device gave a dated withdrawal, a home-only one, and an `open` dated ten minutes before. At home the bridge was clear, in no queue.

**Found by** a model acting as a tester, on running programs.

**Cause.** The store told the agent what each boot says from all that counts at home or abroad. The dated withdrawal still counted abroad, so its boot seemed to say nothing.

**Fix.** A boot that says nothing is judged again on each side, and the graver value is the answer. The partner, which has no home-only withdrawal, still shows `open`, queued.

**Test.** `field` `TestAWithdrawalThatStandsOnlyAbroadHidesNoOlderAllClear`.

**Cost.** That read judges such a boot twice more.
