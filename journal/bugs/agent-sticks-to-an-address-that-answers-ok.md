# The agent stuck to an address that answered OK

**What.** A closure waited beside a healthy store.

**Found by** a model acting as a tester, on running programs.

**Cause.** Any 2xx but HTML passed for a store's answer.

**Fix.** An answer must be a receipt for the batch, or JSON.

**Test.** `TestAnAddressThatSaysOKToEverythingIsPassedOver`.

**Cost.** Each answer is read twice. Not measured.
