# A ruling took a home-only twin's value abroad

**What.** Only a home-only report, under another spelling, said that a bridge was closed. A ruling of closed that weighed it sent that value to the partner.

**Found by** a model acting as a tester, on running stores.

**Cause.** Only the fact's own inputs were asked whether the value might come from home-only reports alone.

**Fix.** The twins' inputs and superseded reports that a ruling weighs are asked too. They never make it share more.

**Test.** `TestARulingTakesNoValueAbroadFromAHomeOnlyTwin`.

**Cost.** Such a ruling needs `"home_only": false` to cross, and so does its restatement after the twin has a shareable report of that value.
