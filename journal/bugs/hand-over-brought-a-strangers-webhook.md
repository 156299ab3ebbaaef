# A hand-over brought in what the network had shut out

**What.** A former site came back, and an operator told it with `entente sync --url`. A home-only webhook that a revoked operator's token had added there came with its reports, and was sent a home-only fact.
An all-clear that was made at a store whose key had been retired as stolen came through that store's two peers, and was settled. Both happened after a move, and after a drain.

**Found by** a model, on the real programs, after [the undoing of a fetch](former-site-confirms-reports-that-never-arrive.md) that used the same path.

**Cause.** The old machines had obeyed the token and the key, and a hand-over sent all that the network lacked.

**Fix.** A machine that has left first takes the network's documents. If a store's key was ever stolen, it sends none of home's records. If the root was ever rotated or a token revoked, it sends no block that changes a webhook.
It keeps what it holds, and the network pages with the reason and the way out. A check of seals, as on a link, would not do: each replica seals what it holds with its own key.
Nor can it tell what came before a theft from what came after, since no record names its token.

**Test.** `TestAHandOverBringsNoWebhookThatAnEndedTokenMayHaveAdded`, `TestNothingIsHandedOverThatAStolenKeyMayHaveWritten`.
A token that an ended operator gets from a former site works in the network, with a hand-over or without. That is part of `former-site-serves-until-told`.

**Cost.** After any theft of a store's key, honest reports that only a former machine holds wait for `node salvage`. An enrolment that shares a block with a withheld webhook is withheld too.
