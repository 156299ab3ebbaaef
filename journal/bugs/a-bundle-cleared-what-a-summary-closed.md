# A signed bundle cleared what a summary had closed

**What.** With the link down and a partner's closure known from its summary, `/v1/fact` was contested and closed. The evidence bundle and PROV said settled, open and clear. PROV did not mention the summary at all, and a webhook said that a case had left the queue without saying that it did so on a summary.

**Found by** a model, on adding summaries and webhooks to the test of every route.

**Cause.** Evidence is judged from records alone, and only twins cast doubts on it.

**Fix.** The replica that gives the receipts also says which of the thing's facts rest on a summary. Each is a doubt in the bundle, and is queued as `incomplete-summary` unless it shows a hazard. PROV and webhooks have the label.

**Test.** `TestEveryRouteTellsOfASummary` and `TestAWebhookSaysThatACaseLeftTheQueueOnASummary`.

**Cost.** Such a bundle is queued even if the summary agrees with it. Comparing the two would have let home-only reports show through.
