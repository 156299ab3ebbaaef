# A hub did not lend its summary of a member that was cut off

**What.** A member's thin line was cut after its summary had reached the hub. The hub showed 40 closures, and a county on a healthy link to it showed none.

**Found by** a model that tested the released program.

**Cause.** There were three. The hub had the later two tiers as one piece, and the county asked for them one by one. A backlog of few, long reports seemed to the county too small for a summary. And the hub did not ask for an inventory that showed the backlog if its last was later than its import point, as one from just before a cut may be.

**Fix.** When no way leads to the origin, the county asks for the later tiers together. Once an origin has been silent for 10 s, and no relay offers what is lacking, it takes any summary that a relay can lend. The hub asks until its inventory lists some of the backlog.

**Test.** `TestAHubLendsWhateverSummaryItHasOfAMemberThatIsCutOff`.

**Cost.** A store that lacks records of a silent origin asks its relay every 15 s.
