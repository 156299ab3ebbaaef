# A store left warnings unmarked after every partner had upgraded

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A network's stores restarted in turn, and then its partner upgraded. Through one store, a note of an older flood still replaced its device's closure, in no queue.

**Cause.** [An attempt at another bug](going-back-hid-a-partners-closures.md) had each store remember the release of a partner's last watch. The upgraded partner watched another store, so that was never corrected.

**Fix.** The attempt is undone. This bug took only a plain upgrade and queued nothing, while the other takes going back a release and queues its fact.

**Test.** `TestAWatchFromBeforeAnUpgradeLeavesNoWarningUnmarked`.

**Cost.** `going-back-hides-a-closure` applies at every store.
