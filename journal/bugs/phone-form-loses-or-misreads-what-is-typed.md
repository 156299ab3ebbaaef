# The phone's form lost or misread what was typed

**What.** A pasted note was cut at 1,000 characters, and Back lost a note. ".5" was refused, and "1,5" free beds was saved unquestioned.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** The field had a `maxLength`, the note lived only in the page's element, and one pattern with one message judged every number.

**Fix.** A note may be as long as a store allows, and a longer one gets a message. It is kept for its thing, together with the tick that keeps it at home. Each wrong number has its own message, and a fraction of something with no unit needs a tick.

**Test.** `TestACrewsSlipsSendNothingWrongAndLoseNothing`.

**Cost.** None.
