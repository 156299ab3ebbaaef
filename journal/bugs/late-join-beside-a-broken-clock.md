# A member that joined an era late was a second broken clock

**What.** Reports were misordered across networks by up to 1.2 s (P7), with only one clock at fault.

**Found by** the simulation, in two seeds of 3,000. `TestLateMemberBesideABrokenClockKeepsOrder` then showed it in 5 seeds of 8.

**Cause.** A store was paused while a new era was founded. The request to join reached it seconds later, and it started its clock
at the era's first reading, so that much behind. Another member's clock had frozen. The two were a majority, and the one right
clock was "corrected" to match them.

**Fix.** The founder's survey brings back each store's counter, and the request to join says what that counter should now read. A
store that missed the survey, or finds the request over 500 ms late, refuses. It then takes its place as a restarted member does.
