# A replaced report's place outlasted a withdrawal

**What.** Offline, a device gave a dated report at a wrong place, a plain report, and a withdrawal. When it returned, another crew's closure moved to the wrong place.

**Found by** a model acting as a tester, on running programs.

**Cause.** The agent ended the dated report with the note that leaves places. That report's stamp ends at its arrival, after the real withdrawal's.

**Fix.** A withdrawal with no date or age changes that note to `withdrawn in another boot`, if the same transaction made the entry. A home-only one changes no shareable entry.

**Still open** if the withdrawal is in a later page of the backlog. By then the entry may have been sent. A second one would need a number that can outnumber a copied folder's closure, and more in the folder's format.

**Test.** `field` `TestAWithdrawalTakesThePlaceOfAReportThatItsBacklogReplaced`, and the known issue `replaced-place-outlasts-a-withdrawal`.

**Cost.** A transaction keeps its own withdrawals in memory.
