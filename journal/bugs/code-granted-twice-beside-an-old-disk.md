# A one-time code worked twice beside an old disk

**What.** One holder of a code's grant came back on an old disk while the other was away. A second device then redeemed the code. Only an alarm said so, afterwards.

**Found by** a model. It was [listed as unavoidable](../keys-and-losses-left-open.md).

**Cause.** The majority in reach had no grant, and nothing told it that its answer might be short.

**Fix.** A read now says when its majority rests on a restarted store, and an absent replica could know more. A code that seems unused is refused on such a read. Its holder may still ask again.

**Test.** `TestACodeThatWasGrantedTwiceRaisesAnAlarm`, which first checks the refusal.

**Cost.** In that state no new device can enrol by code, until the absent store is heard or replaced. An operator can still give it a token. A dead store by itself stops nothing.
