# A correction that was loaded in one cut was set aside after the next

**What.** A network corrected a list out of its partner's hearing, from closed to open, and polled it again when the link was back. In a later cut both sides loaded lists that said open. The shelter was then shown as closed, and queued.

**Found by** `TestListsThatAreLoadedInACut`, which failed once on a busy machine, and traced by a model that reviewed the tests. A new lab's store may count as merging for two seconds, and so takes a list for loaded apart.

**Cause.** Such a correction is named a microsecond after its list, and the next overlap begins at the list. The partner's newer list said the values again only if they had already been set aside. They had not, once the first spell had ended, or if the store that answered had yet to hear of the new one.

**Fix.** A newer list that is loaded apart always says again what either network has so named. The first fix did so only for a partner's correction, which left the other direction wrong.

**Test.** `TestACorrectionFromAnEarlierCutStands`, `TestACorrectionWhoseOwnNetworkHasTheNewerList`.

**Cost.** One more report for each corrected value. If neither side has a newer list in the second cut, the more cautious value still stands, queued until the next list: a second correction would have the same time in its name.
