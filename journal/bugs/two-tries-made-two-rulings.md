# Two tries of one request made two rulings

**What.** Two overlapping tries of a ruling were both saved, with different ids, if a report that it weighed was superseded between their reads.

**Found by** a model, which listed it as a known issue.

**Cause.** A ruling named only those of `weighed` that were still inputs.

**Fix.** It also names those that the fact's history has, so the record depends on the request alone. Naming every listed id was the first idea. It would let a home-only id cross, and asking whether one is home-only needs a majority of every partition, which a closure must not.

**Test.** `TestRulings/overlapping_tries`.

**Cost.** A ruling that lists an id which is no input reads its thing's history.

The other ways to two rulings were [fixed later](two-tries-make-two-rulings.md).
