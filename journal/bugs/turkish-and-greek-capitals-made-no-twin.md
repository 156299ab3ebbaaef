# Turkish and Greek capitals made no twin

**What.** `bridge/Kızılırmak` was clear beside a closed `bridge/KIZILIRMAK`.

**Found by** a model that tested the released program.

**Cause.** Unicode's default folding keeps the two letters i apart, and keeps the accents that Greek capitals drop.

**Fix.** Ids and attributes are folded further. Values, and the kinds that sharing rules sign, are folded as before.

**Test.** `TestNamesFoldAlikeInEveryAlphabetsCapitals`.

**Cost.** Runs are in format 7 and the file `spellings` in format 2, so an upgrade builds the pictures and the index again.
