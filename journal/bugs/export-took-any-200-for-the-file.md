# An export took any 200 for the file

**What.** One of two addresses led to something that answers 200 to every call. About half the runs of `entente export` and `evidence` wrote its answer over the file, and exited 0.

**Found by** a model that tested the clients and connectors on the real programs.

**Cause.** The [check that an answer is a store's](agent-sticks-to-an-address-that-answers-ok.md) read the body, and so left streams out.

**Fix.** A store marks each stream with `Entente-Stream`. The client takes no stream without it, and tries the next store.

**Test.** `TestAnAddressThatAnswersOKToAnyCallGivesNoFile`.

**Cost.** The commands and the Go client of this release take no stream from a store of an earlier one. A proxy must pass the header on.
