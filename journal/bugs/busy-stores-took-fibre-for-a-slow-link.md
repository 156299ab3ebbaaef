# Busy stores took fibre for a slow link

**What.** In the full real storm, stores asked for summaries over fibre, once after 2 s and at a fifth of the link's rate. Those took 8% of the processors.

**Found by** the drill, and a model that studied it.

**Cause.** The stores' cores set the rate. Each end already says when it is crowded, but between two networks that was ignored, so that no slow link's summary would be delayed.

**Fix.** Between two networks a crowded store now excuses a rate of at least 1 MB a second, and 256 KiB for each core. A slower link, or idle stores, get their summary as soon as before. The study's trial measured every such rate for 8 s, crowded or not, and so failed three tests.

**Test.** `TestCrowdedStoresOfTwoNetworksTakeNoSummaryUnlessTheirLinkIsSlow`, which tests the rule. No run at full size has shown that the stores count as crowded when they decide.

**Cost.** On a link of about 25 to 60 Mbit/s, crowded stores get no summary of a backlog that takes under five minutes.
