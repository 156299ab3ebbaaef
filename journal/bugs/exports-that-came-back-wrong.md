# An export that another program had saved came back wrong

**What.** A spreadsheet rounded a long `seq`, so the saved file was refused. A CSV export that had been converted to GeoJSON kept its apostrophes, so untouched rows counted as edits or as wrong, and an edit was saved with one.

**Found by** a model, reading the code.

**Cause.** Only a long `value` was guarded. Apostrophes were stripped only from files that were still grids.

**Fix.** A `seq` of over 11 digits is guarded too. In JSON, a cell that is exactly what a guard would make loses its apostrophe, unless the row's checksum covers it.

**Test.** `TestEditsOfExports`: "a long seq in a spreadsheet", "converted to GeoJSON", and "exported as GeoJSON, with an apostrophe of its own".

**Cost.** A program that reads `seq` from CSV must strip the apostrophe. In a true GeoJSON export, a `boot` such as `'07` loses its own, as does any such cell of an edited row.
