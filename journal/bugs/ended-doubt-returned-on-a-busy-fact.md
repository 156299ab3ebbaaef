# A summary's ended doubt returned on a busy fact

**What.** A summary had left a doubt, which ended when its repeat came. After 1,600 more reports of "open", some stores showed the road as contested and closed, while others, and their own lists, showed it as clear.

**Found by** a model acting as a tester, in a recorded run and then by a script.

**Cause.** A busy fact is judged without its frozen claims, which include echoes and retellings. No tie led from a summary's doubt to the one that ends it.

**Fix.** Such a doubt is tied to every repeat and telling of its origin. `FrostVersion` is 4, so maps of frozen claims are made again.

**Test.** `picture` `TestASummarysDoubtEndsAlikeWhetherOrNotItsOriginalIsFrozen`, which is seeded.

**Cost.** One more tie is stored for each frozen repeat or telling. A busy fact with such a doubt judges all those of that origin.
