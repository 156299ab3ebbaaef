# One message id had two bodies

**What.** A successor's repeat had the same id, with other import points, and could have other counts and details.

**Found by** a model, reading the code.

**Cause.** The id covered only which cases changed, and their values.

**Fix.** The id is a digest of the body. The import points, which move while the news does not, are recorded in the draft, and every sender uses the earliest.

**Test.** `TestTheNextSenderRepeatsAMessageWordForWord`.

**Cost.** Drafts are stored as `draft 2`. Two stores that draft at once, the earlier saving last, may send one news under two ids.
