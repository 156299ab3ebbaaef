# A ruling that had loosened ended the warning of a disputed link

**What.** A bridge had 3 t under one id and 40 t under the other. An officer ruled 40 on the agreed ids, and the link was then disputed. The second id was in no queue. So it was with "closed" and "open", where the second id was clear.

**Found by** a model acting as a tester, on real processes. The model that fixed it found the variant in words.

**Cause.** Only an id's own verdict was judged again without the rulings made before a parting. Its rivals were judged with them, and such a ruling also counted as having weighed a rival's inputs.

**Fix.** Each rival is also judged without them, and they count as having weighed nothing.

**Test.** `picture` `TestARulingThatLoosenedEndsNoWarningOfADisputedLink`.

**Cost.** One more verdict for each rival that has such a ruling.
