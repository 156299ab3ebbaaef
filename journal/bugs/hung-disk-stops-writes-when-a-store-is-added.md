# A hung disk stopped writes when a store was added

**Found by** a model acting as tester, on real processes.

**How it showed.** The new store never got ready, the map did not settle, and 95 of 200 closures could not be saved.

**Cause.** The hung store could not learn the map, as the board saved before it obeyed. It still answered, so the new store waited for it.

**Fix.** The board obeys first, and saves aside.

**Test.** `store` `TestAHungDiskHoldsUpNoMap`.

**Cost.** None.
