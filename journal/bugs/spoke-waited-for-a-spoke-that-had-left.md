# A county waited for ever for another that had left

**What.** Two counties each dialled only the hub, and one left by agreement. Its last reports came through the hub, but `link test` failed at the other county for good.

**Found by** a model that tested the released program.

**Cause.** A parting ends only over a link of its own, which two spokes never have.

**Fix.** A member tells the others when it has taken a leaver's last reports. If it was given all that home is, the leaver then counts as relayed in `link test`, and as no partner in health. The parting stays open, so a link that returns still finishes it.

**Test.** `TestASpokeDoesNotWaitForAnotherThatHasLeft`.

**Cost.** The statement that ends a parting is shared. The leaver cannot hear it, so its own `link test` still waits for the members that it never had a link to.
