# A rehearsal reached the real network

- **What:** A rehearsal deposed the real stores, reached a partner and posted to real webhooks.
- **Found by:** a tester, which was a model, on the real programs.
- **Cause:** Only the command kept the two apart.
- **Fix:** A rehearsing node's transports reach only nodes of the copy, its gateways do not link, and a real node refuses its documents.
- **Test:** `TestARehearsalReachesNeitherTheRealNetworkNorItsPartner` and `TestARehearsalPostsToNoWebhook`.
- **Cost:** One more call between nodes. A rehearsal cannot exercise links or webhooks.
