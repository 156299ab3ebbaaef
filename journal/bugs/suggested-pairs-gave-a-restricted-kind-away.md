# Suggested pairs gave a restricted kind away

**What.** `same suggest` wrote a restricted thing's id, name and distance into a file that is meant for the partner.

**Found by** a model that tested the released program.

**Cause.** The command had a test of its own for what may leave, which knew only of home-only reports.

**Fix.** It asks for `/v1/facts?shareable=true`, which uses the test of exports and webhooks.

**Test.** `TestNoPairIsSuggestedOfWhatMayNotLeave`.

**Cost.** Members that entrust a kind to each other get no suggestions for it.
