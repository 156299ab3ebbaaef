# A relay passed on the import point that it held back itself

**Found by** a model that tested [the hold on two sites](two-sites-hold-had-gaps.md), on real processes.

**How it showed.** A member beyond the relay showed a bridge clear, as of a time after a former site had confirmed it closed. It had no alarm.

**Cause.** Only the relay sees both sites, and it still passed on the origin's signed inventories.

**Fix.** It passes on none during the hold. Reports still cross.

**Fixed [apart](hold-on-two-sites-and-drives.md).** After the partner restarted its gateway, the point could move until the second site dialled again (2 runs of 7).

**Test.** `TestARelayPassesOnTheReportsOfTwoSitesButNoPoint`. **Cost.** The far member's point stands still, and only the relay is paged.
