# A typed `--until` was misplaced, and defeated its key

**What.** `--until 30m` on a device that was 40 minutes fast left a causeway clear for 70. `--time 07:40 --until 09:40`, typed at 10:40, ended the next day. A retry with `--until 8h` and a key was a new report, and opened a full shelter.

**Found by** a model that tested the released programs from outside.

**Cause.** The end was worked out from the device's date at each run, and the key covered the result.

**Fix.** It is worked out from the network's date, less any age, or from `--time`, and is printed. The key covers what was typed.

**Test.** `TestAnEndCountsFromWhenTheThingWasSeenByTheNetworksDate` and `TestAKeyCoversAnEndAsItWasTyped`.

**Cost.** An agent that has been switched off since its last token knows only a date that the network has passed, so its ends come early.
