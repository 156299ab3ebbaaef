# A new era that only one store had saved raised a suspected loss

**What.** A network that had lost nothing said that it may have been rolled back. It showed nothing as clear, and gave its partners no import point, until someone ran `entente accept-loss`.

**Found by** seed 750114 of the simulation. A model traced it from the record. The seed passed in two replays, so the cause below is inferred, and shown only by the test.

**How it showed.** With one store of three down, the other two began a new era. One of them was killed 0.7 s later, and the other lost its disk. A device then showed a time token.

**Cause.** A store saves its time file at most once a second. That is harmless within an era, since a disk recalls ten seconds past what it has saved. But those seconds do not reach into a new era. So the killed store did not know the era of a token that the wiped one had signed, which is just how an old disk looks.

**Fix.** A store saves the file at once when it enters an era, and when it first reads that era's time.

**Test.** `TestAStoreRecallsAnEraThatBeganJustBeforeAPowerCut` fails without the fix on all of its ten seeds.

**Cost.** Up to two more writes of a small file for each era.

**Left.** The window is now the time of that write, which is longer on a slow or full disk. To close it, a signer would have to hear that a majority has saved the era, which changes the calls between stores. Having it wait some seconds instead would hide the rollbacks that such tokens show. `TestAStoreRecallsAnEraThatItIsStillSaving` shows the known issue `unsaved-era-is-suspected`.
