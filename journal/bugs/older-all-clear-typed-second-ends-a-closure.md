# An all-clear that was seen earlier ended a closure

**What.** A model acting as tester found it. `closed --ago 60m` and then `open --ago 70m` gave a settled open.

**Cause.** Stamps that overlap were ordered by sequence number, which is the order of typing.

**Fix.** A replaced report is flagged `reads-later` if its stamp begins after those of all higher numbers, and its middle is over 5 s later. The margin keeps two tokens from raising it. For stamps of two eras, see [the next era](older-all-clear-in-a-new-era-ends-a-closure.md).

**Test.** `verdict` `testdata/readings.txt`.

**Cost.** The rule changed. See [the next](yesterdays-dated-number-beats-a-fresh-one.md) for the queue.
