# A drain put two copies in one zone, and nothing said so

**Found by** a model that tested release 0.3.0 as real processes.

**How it showed.** After the only store of one of three zones was drained, health was OK. With one zone down, 0 of 200 closures were saved.

**Cause.** The planner allows as many copies in a zone as it must, and nobody looked at its result.

**Fix.** `Map.Crowded` counts the partitions that the loss of one zone would stop. The node commands refuse the first such map without `--share-zones`, and they and `found` speak of every one. Health has a step for it.

**Tests.** `TestNoMapGivesAZoneAMajorityUnasked`, and a row of `TestEachTroubleHasItsNextStep`.

**Cost.** A script that drains the last store of a third zone needs the flag.
