# Anyone can lend a warning an issuer's weight (open)

**What.** A passer-by tells "full" under the name of an authoritative issuer's bulletin. It sets a crew's older "closed" aside, and the shelter is settled as full, in no queue.

**Found by** a model that reviewed the rule.

**Cause.** A bulletin's warning has its issuer's class whoever tells it. No issuer signs its bulletins, so a false one has the same records as a true one that only a passer-by has heard.

**Tried, by a model.** Such a warning held, but set nothing aside. The closure was then shown for one half-life. After two hours the warning outweighed it, 8,000 to 2,500, and it was lost in silence as before. Each true warning within a half-life of an all-clear was queued too. Weighing it as its teller was not run: that takes the weight from every true warning that a volunteer's list brings, and only delays the loss.

**Test.** `verdict` `TestAPasserBysBulletinSoftensNoCrewsHazard` and `TestThePublicInventsAWarningOfAnIssuer`, expected to fail.
