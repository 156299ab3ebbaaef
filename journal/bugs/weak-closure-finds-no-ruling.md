# A weak closure after a home-only ruling queues nothing abroad

**What.** A crew said open, and an officer ruled open, and then closed at home only. A passer-by then said closed. The partner showed a clear open, in no queue. Without the home-only ruling it would have been contested.

**Found by** a model acting as a tester, on real processes.

**Cause.** The home-only ruling takes back the first, so the closure has none to reopen. The partner shows what its reports give.

**Still open** (`weak-closure-finds-no-ruling`). A model tried, in code, to leave the ruling abroad while the reports are clear. This case was then contested. But once the crew withdrew, or a store kept its closure at home, the partner showed "open by a ruling" where it now shows unknown. That is worse, and a store cannot know which report will come next. To send anything graver would give the ruling away.

**Test.** `api` `TestRulings/what_is_reopened_abroad`.
