# Two rulings of closure opened a bridge

**What.** A commander ruled a bridge closed, with no end. An officer agreed, for an hour. After that hour any report of "open" settled it, in no queue.

**Found by** a model acting as a tester, on real processes.

**Cause.** A ruling that had ended still overruled those that it named.

**Fix.** It no longer overrules a grave ruling, so the closure stands again. The tester then showed the same for a ruled limit, so nor does it overrule one that is more cautious than the reports. The exception is a warning by the same author, which is how one puts an end to one's own.

**Test.** The end of `testdata/rulings.txt`, and the drill's model.

**Cost.** One officer cannot put an end to another's closure in advance. They can rule it open when the time comes.
