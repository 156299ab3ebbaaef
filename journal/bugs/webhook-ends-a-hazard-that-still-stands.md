# A webhook ended a hazard that still stood

**What.** A closed bridge was given a place outside a webhook's area, and the message said that its hazard had ended.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** Whatever had left the filter was taken for ended.

**Fix.** A look finds the hazards of the hook's kinds everywhere, and sets aside those outside its area. A message has its own count, list and words for them.

**Test.** `TestAHazardThatLeavesTheAreaHasNotEnded` and `TestFollowersAndWebhooksEndWithWhatAFreshQueryGives`.

**Cost.** A look for one area carries as many ids between stores as one for all areas. Alerts have new optional fields.
