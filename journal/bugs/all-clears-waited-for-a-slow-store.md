# All-clears waited for a slow store

**What.** With one store of twelve held to a tenth of a core, uploads fell to 37% of their rate, where `46fe55e` kept 93%. It was a fault of this release.

**Found by** a model that ran the earlier load cases again.

**Cause.** A slow store is passed over as a writer. The [two barriers around an all-clear](late-all-clear-crosses-without-its-withdrawal.md) did not know of that: they asked it, or caught up with it, like any other.

**Fix.** A write's questions go to a replica that is not being passed over, and a barrier meets such a one first.

**Test.** `TestAnAllClearWaitsForNoStoreThatIsPassedOver`. The load case then kept its rate, in one run on a busy machine.

**Cost.** None.
