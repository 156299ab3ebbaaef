# A retry landed under another spelling

**What.** A report on `Bridge/7` was saved as `bridge/7`. Once an import had made `Bridge/7` a held name, the retry was saved there too, and the crew's withdrawal missed its all-clear.

**Found by** a model acting as a tester, on running networks.

**Cause.** A name was chosen afresh at each try, by what was held then, and the name is part of the id.

**Fix.** Where several held names would fit, a report goes where it has been saved before, or else where its witness has spoken.

**Test.** `TestWriting`, under "a report follows its witness".

**Cost.** Two more calls, for a batch with such a name.
