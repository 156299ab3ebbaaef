# The audit refused a true home-only mark

**What.** One run of `TestOneSeed` failed: a clear fact with no home-only input was marked home-only.

**Found by** the audit, and traced by a model.

**Cause.** The product was right. Home-only reports had settled the fact's twin, which queues it abroad, so its all-clear rests on them. The check allowed a mark only for a doubt that a home-only twin adds.

**Fix.** The check also allows one where the fact is in no queue, its twin has a home-only report, and the twin has a shared report of another value.

**Test.** `TestOneSeed`.

**Cost.** None.
