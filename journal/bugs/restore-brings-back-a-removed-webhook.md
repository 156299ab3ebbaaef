# A restore sent home-only reports to a removed webhook

**Found by.** A model acting as tester, on real processes.

**How it showed.** Within seconds of a restore, a receiver that had been removed since the backup got every hazard.

**Cause.** The removal was lost, and nothing doubted the webhook.

**Fix.** An edit names the last loss. A webhook from before it gets nothing home-only or restricted, and raises an alarm, until it is confirmed.

**Test.** `webhook` `TestARestoredWebhookGetsNothingHomeOnlyUntilItIsConfirmed`.

**Cost.** One command for each webhook after a loss, and at the upgrade for one that is older than a past loss.
