# One read of evidence could get a small store killed

**Found by** a model acting as tester, with a script that capped the stores' memory. The docs had admitted the limit.

**What.** The evidence of a thing with 2,500 notes of 30 KB took a store with a budget of 256 MiB past 512.

**Cause.** A bundle is built in memory, in several copies, under limits that took no notice of the budget. Those were checked only once the replica
had read every block of the partition and made every receipt.

**Fix.** The replica reads one block at a time, and refuses as soon as the bundle would take over half of its own budget or the asker's. The estimate, 8 times the
rows and 250 bytes a record, is rounded from earlier runs: about 700 MiB for 120 MiB of rows, and 600 MB for 1.8 million small records.
Streaming was not tried. `TestEvidenceThatTheBudgetCannotHoldIsRefused` shows it.
With 256 MiB, the script's stores now peak at 178 to 189 MiB in five runs, and at 191 and 194 MiB for bundles that are still given (16 MB of notes; 330,000 small reports).

**Cost.** A small store refuses bundles that it used to give if the machine had memory to spare. Speed was not measured.
