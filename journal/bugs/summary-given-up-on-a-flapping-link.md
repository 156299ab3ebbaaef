# A flapping link made a store give up its summary

**Found by** `TestASummarySurvives/a_flapping_link`, which failed about once in 60 runs: the history crossed, and no summary ever stood.

**Cause.** A store gives a piece up after four fetches that bring nothing, since the partner's store must then be at fault. But each drop of the link ended such a fetch too.
So on a link that was up for two seconds at a time, the store fetched the history instead, which is eight times as large.

**Mend.** Fetches count only once the link has been steady for 5 s. The test's new case, with twelve drops, failed 3 times in 18 before and none in 18 after.
