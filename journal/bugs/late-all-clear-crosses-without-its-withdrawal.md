# A late all-clear crossed without its withdrawal

**What.** A crew's withdrawal overtook its "open", and stayed at home with its home-only closure. The "open" then crossed, and the partner showed it for good.

**Found by** a model, while it fixed [the case with no time token](early-withdrawal-never-crosses.md).

**Cause.** A report with a token of the present era was not looked at. Nor was one of another boot, or a bulletin. Two writes at once could each miss the other.
An all-clear that had been kept at home could also cross when it was sent again, after a shareable report.

**Fix.** Every all-clear is [looked at before its write and after it](../home-only-derivations.md#an-all-clear-that-its-withdrawal-overtook), at its own partition.

**Test.** `api` `TestAnAllClearThatItsHomeOnlyWithdrawalOvertookStaysHome`; `query` `TestAnAllClearThatRacesItsWithdrawalNeverStandsAbroad`, `TestOnlyAWithdrawalThatAStoreKeptFollowsItsAllClear`; `homeonly` `TestWhatIsKeptOnEvidence`.

**Cost.** A write of a harmless value waits for two barriers. A warning waits for none. After a race, the withdrawal is held twice at home, under one number.
If its store dies in such a race, [a replica takes the second look](all-clear-of-a-dead-store-stands-abroad.md).
