# Old machines confirmed reports that then vanished

**What.** Two stores of three were moved to empty machines while their site had no power. The old machines came back out of reach of the third, and confirmed a closure. When they heard of the move they stood down, and the network showed the bridge open.

**Found by** a model acting as a tester.

**Cause.** A process that had been moved served nothing, and so gave up nothing. Nobody called a former address.

**Fix.** It hands its reports to the present replicas. Each store also asks who answers at its former addresses, and raises `store_moved`. It does not tell that process of the move: a copy in a test room has the real network's addresses as its former ones, and would stand it down.

**Test.** `TestOldMachinesHandOverWhatTheyConfirmedBeforeTheyHeardOfTheirMove`, `TestANetworkSaysThatItsOldMachinesRun`.

**Cost.** A call to each former address every 20 s. Until the old machines hear, reads lack what they confirmed. If every store was moved, only the operator can tell them.
