# A new treaty woke an all-clear that had no effect

**What.** A ruling of "open" by someone with no power to rule was saved as `unauthorised`, and the road stayed closed. When a later treaty empowered its author, the road was settled open, in no queue. So it was when a power was taken away and given back.

**Found by** a model, which listed it as a known issue.

**Cause.** A ruling was weighed under the treaty in force, whenever it had been made.

**Fix.** A ruling that may date from a treaty that ignored its author is `pending`, and strikes out no ruling of hazard. `POST /v1/rulings` states the treaty's version for an author whose power was taken away and given back. A store has always checked the power of those who call that route, so its older rulings are known to be no older than that power, and stand. The first try counted a joiner's own former treaty against the other members, which it had never listed. An existing test caught that.

**Test.** `TestANewTreatyWakesNoUnauthorisedAllClear`, `TestEmpoweringANetworkOpensNothingUntilItRulesAgain`, and the end of `testdata/rulings.txt`.

**Cost.** A ruling that is sent among observations cannot state a version, or its retry would have another id. So all-clears that the newly empowered send that way wait in the queue.
