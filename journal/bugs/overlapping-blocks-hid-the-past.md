# Overlapping blocks kept a merge's changes from ever being listed

A fault test had a merge whose changes never came. Its reader was told for ever that 96% had been compared. Nothing was lost, and no answer was wrong.

Imported blocks can overlap, as `[0,2)` and `[1,4)` do when two watches cut one log differently, and an importer cannot cut them. There were three faults.

| Fault | Mend |
| --- | --- |
| The unsure records are the difference of two frontiers. Here both can be read, but their difference, `[2,4)`, cannot | They now take in whatever cannot be told from them. That can only add unsure changes to the list |
| A block that replaced such blocks kept no seam for one that overlapped, so the frontier `[0,4)` could then not be rebuilt either | An overlapping block now divides the parts that it meets. It is still passed over if one of its records is in the larger block twice, and that time is then refused |
| A comparison that failed after its request had stopped waiting was forgotten, and begun again | A failure stands for four times as long as it took, up to a minute, so that all three replicas can be found to fail |

`TestOverlappingImportsGiveEachEarlierFrontierAndAllThatCameSince` covers the ledger's part in the first two. The third was found by reading the code, and `TestAFailedComparisonStandsForFourTimesAsLongAsItTook` covers it.
