# Thousands of links to one id stopped the queue

**What.** 15,000 pairs that shared an id held up every list for over 45 s.

**Found by** a model acting as a tester.

**Cause.** The mirror decoded all of that id's statements for each id that led to it, and went through all its dependents for each new one.

**Fix.** A batch decodes such an id once, and goes through its dependents once.

**Test.** `TestTheWorkOnEachLinkToOneIDDoesNotGrowWithTheOthers`.

**Cost.** A report on one of the first ids still has them all judged again, in time that grows with their number.
