# A message's id came again after a loss

**What.** After a rollback, a new contest came under the id of an old message, and the receiver dropped it.

**Found by** a model acting as a tester, on running programs.

**Cause.** The id rested on the number, which went back.

**Fix.** It covers the losses too. The first message after one has `after_loss`, and raises every open case. A case that only the lost messages named cannot be closed by name, so the receiver is told to check.

**Test.** `TestAfterALossTheReceiverIsToldSoAndDropsNothing`.

**Cost.** One message after each loss, even with no other news.
