# The drill waited for a store that it no longer asked

**What.** One fault drill said that it had merged, and then waited eleven minutes for the picture, until it was stopped. Every store's status had its picture points all the while.

**Found by** the drill, on seed 861004 and crowded cores. A model traced it from the goroutines' stacks.

**Cause.** The drill stopped asking a store once it claimed the whole history, and kept that answer's claims of the earlier stages. One such answer had not counted for them. By reading, the mark of link-up can be lowered between the three comparisons. That the store itself gave a picture point behind its import point is not ruled out.

**Fix.** The drill goes on asking until a store has claimed every stage.

**Test.** None, since it is a race inside the drill.

**Cost.** None.
