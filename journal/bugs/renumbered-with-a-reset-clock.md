# A device that renumbered with no token and a reset clock was ignored

**What.** A device restarts under the same boot name, counts from 1 again, has no time token, and its clock is reset or missing. Its
reports were pruned as old ones that came late. "Closed" showed only in the thing's history, until the count passed the old one.

**Cause.** Nothing in such a record differs from a late delivery. It was known, and listed as a limit.

**Fix.** A claim with no earliest is pruned only by a higher number that started, or arrived, no sooner than it arrived. That is one more
coordinate of a product order, so pruning stays transitive. The claim is still replaced, so no value or weight changes, but it is flagged
`arrived-later` and escalates the fact if it disagrees.

**Cost.** A true late delivery with no token now raises the same alarm, as a retry did [until it kept its stamp](../retries-keep-their-stamp.md), until that device's next report on the fact. Three
worked scenarios changed so. A batch that is sent again whole raises none. The drill's model sees one copy of each report, so on a
fact with an unbounded stamp it no longer compares replaced inputs or the rank, as was already so across eras.

| Rejected, on paper | Why |
| --- | --- |
| Compare only the two arrivals | Not transitive once a claim with a token lies between. |
| Doubt only a reading that is implausibly old | Devices that count from boot, or restore their last saved time, give plausible ones. |
| Tell a retry by its id | The picture has pruned the first copy, so the answer would depend on the order of arrival. |
