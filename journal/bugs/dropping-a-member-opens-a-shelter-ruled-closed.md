# Dropping a member opened a shelter that it had ruled closed

**Found by.** A model acting as tester, on real processes.

**How it showed.** Tessaly ruled a shelter closed and Norvale ruled it open, so it was contested. Once Tessaly was dropped it was settled open, in no
queue, with no new ruling.

**Cause.** A ruling did not say under which treaty it was made, so one that had lacked agreement sufficed under the next.

**Fix.** Rulings that fell short under a treaty which needed more networks do not settle a fact, or strike out a ruling of hazard, until one of them
states a later treaty. The first guess was to hear such facts again under the earlier mandates. That gives no reason here, since the ruling names
every input, and could not tell an old ruling from a new one anyway. Asking for a second ruling would pass an officer who had already tried twice.

**Test.** `TestDroppingAMemberOpensNothingUntilSomebodyRulesAgain`, and the end of `testdata/rulings.txt`.

**Cost.** Ruling format 3, written only for such kinds; a partner on an earlier release shows it as unreadable and queues the fact. A ruling that an
earlier release saved after such a change, or one sent among observations, states no treaty and waits until somebody rules again.
