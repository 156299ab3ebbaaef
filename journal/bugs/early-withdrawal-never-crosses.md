# A withdrawal that overtook its report never crossed

**What.** A model acting as tester found it. A crew with a home-only note on a bridge withdrew an "open" that was still on its way. The "open" crossed, and the withdrawal did not.

**Cause.** A withdrawal of nothing was taken to be like all that its source had said of the thing.

**Fix.** It is judged by its own fact. If that keeps it at home, a late report that gives no warning stays there too. That is checked only for a report with no time token of the present era, since no other plain report is looked at.

**Test.** `homeonly` `TestWhatIsKeptOnEvidence`. `api` `TestAnAllClearThatItsHomeOnlyWithdrawalOvertookStaysHome` shows what is left; `entente held-back` lists such a withdrawal.

**Cost.** A withdrawal under a misspelt attribute now names its thing abroad.
