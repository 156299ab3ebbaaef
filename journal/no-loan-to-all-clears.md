# No all-clear borrows an issuer's weight

**Problem.** Under a treaty with an authoritative issuer, a responder ended a commander's closure of a bridge by putting an invented bulletin's name on "open". The fact was settled, in no queue. So it was with "restricted".
A seeded property, that no counted all-clear has a class above its tellers', failed at seed 36.

**Fix.** The rule already lent an issuer's class to a teller who is not credible only in the cause of caution. That now holds for every teller below the issuer's class. A restriction or limit keeps the loan only where it makes the fact more cautious, and an all-clear never does.

**What failed.** A model first put credible tellers' hazards on loan too. A gauge's later depth of 40 cm then lost to an officer's earlier 100 cm of the same issuer, in no queue, and `TestAFactShowsItsIssuersLastWordOrIsQueued` caught that at seed 3403.
Such a hazard now keeps its class, as before. Whatever it outweighs, the fact still shows a hazard.

**Cost.** A true all-clear that only a junior passes on no longer lifts a senior's closure, and the fact is contested. The example treaty's issuer is below every credible class for a status, so the storm's statuses are judged as before.

## What cannot be mended

Two stories give a store the same bytes. In one, the county has issued bulletin 17, and a source passes it on. In the other, the source has made it up. The name, value, teller and stamp are equal, and the issuer has signed nothing and is not in reach.

- If the bulletin is a warning, the first story needs it to count, or a true closure that only a passer-by has heard loses to an all-clear. So it counts in the second too. Where only that weight settles the fact, and the teller is not credible, it is queued.
- If it is the issuer's next all-clear, the first story needs it to end that issuer's warning, or no outside closure could ever be lifted but by a ruling. So it does in the second too, if its teller is credible. It then weighs as its teller, and ends no other witness's hazard that the teller's own report would not.
