# The hold on two sites stopped the wrong drive, and ended with a gateway

**Found by** a model that tested [the hold](moved-site-did-not-hold-the-point.md), on the real programs.

**How it showed.** The first drive after a restore on an earlier map moved no import point. Yet with two sites running, the point moved after a restart of the partner's gateway, and by a drive while that was down.

**Cause.** The first drive itself brought the word that began the hold. And only the gateway's memory knew of a second site.

**Fix.** With no link, one going back to an earlier map holds no drive. The stores remember which gateway refused a second site, over restarts too, until it has answered for a minute without doing so, or has been drained. They page while it is down.

**Test.** `TestADriveMovesThePointOfANetworkThatWentBackOnce`, `TestTheHoldOnASecondSiteOutlastsTheGatewayThatMetIt`.

**Left.** A cut link ends the hold, and a drive then moves the point (`TestACutDoesNotEndTheHoldOnASecondSite`). A site that is cut off looks like one that is switched off.
To hold until a link returns was weighed and not built: no drive could move a point for the whole of a cut, and no operator could end that.

**Cost.** A gateway that dies during a hold stops that network's points until an operator acts. The store's notes get one entry for each such gateway, in a field that they had.
