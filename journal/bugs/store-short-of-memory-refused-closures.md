# A store that was short of memory refused closures, and its own way out

**What.** Whatever held over 70% of a store's heap, the store refused every write. That included closures, the receipt after which a webhook frees its message, and the removal of that webhook.

**Found by** a model that tested the released program.

**Cause.** One mark, `Budget.Room`, stood before every write, at the HTTP entrance, the writer and each replica. Caches did not give way to it, and neither did long reads.

**Fix.** Work gives way in order. At 70% a store empties its caches of long histories and of comparisons, and refuses imports, uploads and small writes with no warning. At 85% it refuses readers' streams. Only at 95% does it refuse a batch of up to 8 KiB that has a warning, or one of up to four reports and 256 KiB. The stores' own small writes always pass.
The store that takes a request looks for the warning. Writers and replicas go by size alone, and take up to 512 records together.

**Test.** `TestAStoreThatIsShortOfMemoryRefusesWarningsLast`, `TestRememberedHistoriesCanBeForgotten`.

**Cost.** A store that is short reads small batches before it refuses them, and takes small harmless writes that a store with room has let in. A warning in a larger batch still waits with that batch, and a partner's warnings wait with its imports.
