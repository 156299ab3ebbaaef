# The simulation took two stamps of one report for the same input

**What.** Seed 50540 said that the same inputs gave two answers. They had the same status, value, weights and roles, and differed in one input's era.

**Found by** a model, in a run of about 550 new seeds.

**Cause.** A retried report had a stamp in each of two eras, with equal labels. The check knew an input by its id and labels alone. A second model confirmed that from the record: the store with the first try had lost its disk.

**Fix.** It goes by the era too, which is part of a stamp.

**Test.** The simulation. **Cost.** None.
