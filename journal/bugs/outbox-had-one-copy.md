# One damaged page lost accepted reports

**What.** Damage to `agent.db` lost the waiting reports that it touched, and an emptied or missing file lost them all.

**Found by** a model acting as a tester, which zeroed pages of an outbox.

**Cause.** Each report had one copy.

**Fix.** Before each commit the new entries are appended to `agent.spare` and synced. A salvage searches both files. The database knows the spare's length and last checksum,
and writes it afresh if it differs or is mostly sent reports. A second table would have needed no second sync, but shares the fate of a file that is emptied.

**Test.** `TestDamageToOneFileLosesNoReport`, `TestTheSpareHasEveryWaitingReportAndStaysSmall`. The tests of how a loss is counted now damage both files.

**Cost.** One more sync for each acceptance, and nearly twice the room: 100,000 waiting reports took 44 MB in place of 24, and 2.8 to 3.1 s to pipe in place of 2.6 to 2.7, on a loaded machine.
Nothing reads the spare until it is needed, so damage inside it passes unseen. A disk that fails whole takes both.
