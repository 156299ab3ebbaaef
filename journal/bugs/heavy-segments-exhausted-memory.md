# A road of heavy segments took a store past its memory

**What.** A partner marked 250 segments, each with 0.9 MB of text, as parts of one road. A store of 256 MiB was ended at every start.

**Found by** a model that tested the released program.

**Cause.** Other ids see an id without its long texts only once it has 1 MiB of them. That suited groups of 16, and a road is judged beside 256 parts.

**Fix.** For an id that is said to be a part or a whole, the bound is 64 KiB. The id's own statements decide that, so every store and every kind of read agrees. Lowering the bound for all ids was rejected, since it would stop judging as one many pairs that fit.

**Test.** `TestARoadIsJudgedWithoutItsSegmentsLongTexts`.

**Cost.** A part or whole with over 64 KiB of long texts is judged apart from its agreed ids, and queued, as an id with over 1 MiB is. A whole shows the first 256 bytes of such a part's values.
The texts can still lie under the parts' agreed ids, or under ids whose end of the statement has not come. That is the known issue `heavy-ids-beside-many-parts`.

**The fix hid a part's closure** from its whole's agreed id, which showed "open" in the queue, once the whole had two remarks of 40 KB. A model found that as a tester. An id that is also said to be the same as another now keeps the bound of 1 MiB, so `heavy-ids-beside-many-parts` covers its own texts too.
Abridging such an id without parting it was rejected, since agreed ids would then show different texts. The test is `TestTheAgreedIDOfAWholeWithLongTextsShowsItsPartsClosure`.
