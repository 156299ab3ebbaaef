# Alerts that met a damaged picture never ended a hazard

**What.** If a poll of the feed was the first to read a damaged sheet, it passed over the hazards that had ended since its cursor.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** The read went on in the rebuilt picture, with what had been worked out for the old one. A rebuilt mirror's recalled hazards were also taken for old news.

**Fix.** Such a read gives an empty page and leaves the mark, so the next call decides afresh. A mark now says outright that its partition is being sent again.

**Test.** `TestAFollowerWhoMeetsDamageIsLeftWhereItWas` and `TestFollowersAndWebhooksEndWithWhatAFreshQueryGives`.

**Cost.** No format changed, and nothing is refused that was answered.
