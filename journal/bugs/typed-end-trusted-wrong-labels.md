# A typed end trusted an era's wrong labels

**What.** With labels 40 minutes fast, `open --until 13:44`, typed at 13:24, stayed clear until the next day. With labels two hours slow, `--until 1h` was overdue at once. No release had either fault.

**Found by** a model acting as a tester, on running networks.

**Cause.** [An earlier fix](typed-end-was-misplaced.md) placed the end by the labels alone. The rule then took the slip off an end that never had it.

**Fix.** A time of day counts from the earlier of the machine's date and the network's. `/v1/time` gives the slip, and the command adds as much of it as its own clock bears out.

**Test.** `TestAnEndCountsFromWhenTheThingWasSeenByTheNetworksDate`.

**Cost.** `field report --until` makes one more call. Out of reach, or with `--wait 0`, it knows no slip, so a duration then ends early while labels are slow.
