# One-time codes never expired

**Found by.** A documented limit, which a model listed among the known bugs.

**How it showed.** A list of codes that was mislaid stayed good for ever.

**Cause.** An issue had no time.

**Fix.** It has the network's time, and its code is refused once 30 days are proven to have passed. The device that redeemed it may still ask again.
Codes of earlier releases have no time, and last until their name gets a new one.

**Test.** `TestACodeExpiresUnlessItHasBeenRedeemed`.

**Cost.** Codes that are kept for an emergency must be issued again each month.
