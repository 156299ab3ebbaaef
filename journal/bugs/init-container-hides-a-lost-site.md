# An init container hid a lost site

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A site was rebuilt with `provision --if-new` before each start. No loss was declared, and a closed bridge was a plain 404.

**Cause.** Only a file in the lost folder showed that a store had run.

**Fix.** Each store signs that it has run, and plain `provision` leaves the file too. `--if-new` also takes a move, a takeover, an earlier key or noted maps as a sign.

**Test.** `TestAnInitContainerProvisionsNoDiskOfARebuiltSite`.

**Cost.** Founders that are moved before their first start need a plain `provision`. A folder that was never synced, used at the same addresses, still looks new.
