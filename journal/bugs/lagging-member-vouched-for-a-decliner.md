# A member that lagged vouched for one that had declined a kind

**What.** A county took up a kind again after the utility that reported it had left. A neighbour held none of the utility's reports yet, and nor did the county, so the county counted as caught up.

**Found by** a model that read the code as a tester.

**Cause.** One voucher was enough, and a member that never declined the kind may vouch for whatever it holds.

**Fix.** After a decline, every member that takes all kinds must have vouched for the same spans.

**Test.** `TestAMemberThatHoldsNothingCannotVouchForADeclinerByItself`. It was not shown on real nodes.

**Cost.** The kind stays partial while some member cannot get all of the leaver's reports, as at a full account.
