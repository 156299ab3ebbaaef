# One store's word raised the confirmed time

**What.** In a network of more than five stores, one fast clock could put tokens and import points minutes into the future.

**How it was found.** By rereading the code. `TestRandomFaults` had missed it, because it checked readings and not floors. With floors added it failed 96 of 400 seeds.

**Cause.** To find rival eras, a member asked one other store through the ordinary read. One store is a majority of a group of one, so its clock was taken as confirmed.

**Fix.** That question goes by the survey call, whose answer raises no floor.
