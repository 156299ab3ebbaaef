# A request with too many items exhausted memory before it was refused

**What.** 12 MiB of empty items took a store of 256 MiB to over 400.

**Found by** a model acting as a tester.

**Cause.** Only the body's bytes were counted. The whole list was decoded before its length was checked.

**Fix.** The one decoder of requests first counts items, and refuses over 100,000 in a list or 500,000 in all.

**Test.** `TestARequestOfTooManyItemsIsRefusedBeforeItIsDecoded`.

**Cost.** A request of over 200 KB is read twice.
