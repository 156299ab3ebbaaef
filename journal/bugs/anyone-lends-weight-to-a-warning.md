# Anyone could set a graver warning aside by naming a bulletin

**What.** A passer-by told "full" under the name of an authoritative issuer's bulletin. It set a crew's older "closed" aside, and the shelter was settled as full, in no queue.

**Found by** a model that reviewed the rule.

**Cause.** A bulletin's warning has its issuer's class whoever tells it.

**Fix.** The fact is also heard with such warnings at their tellers' classes, and that stands if it is more cautious (step 4.7). A model first let the warning hold but set nothing aside. It then outweighed the closure after two hours.

**Test.** `verdict` `TestAPasserBysBulletinSoftensNoCrewsHazard`.

**Cost.** A true lesser warning that only a volunteer passes on weighs as that volunteer against a graver one. Such a fact is heard up to twice more.

**Left open, and [mended since](../ordering-bulletins.md).** `anyone-lends-weight-to-a-warning`. Against an all-clear the warning keeps its issuer's weight. No issuer signs its bulletins, so a false one has the records of a true one that only a passer-by has heard. To weigh it as its teller would trade that hazard for an all-clear.
