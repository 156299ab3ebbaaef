# Damage that was met in a commit saved a report twice

**What.** After one byte of a page's header in `agent.db` was changed, one `field report --key` reached the network under two ids.

**Found by** a model acting as a tester, on running programs.

**Cause.** The entry was in the spare before bbolt failed. The salvage kept it, and the transaction then ran again.

**Fix.** A transaction that meets damage cuts its own entries off the spare first.

**Test.** `field` `TestDamageThatIsMetInACommitSavesAReportOnce`.

**Cost.** None without damage.
