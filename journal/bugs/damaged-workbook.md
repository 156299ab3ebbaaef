# A damaged workbook was imported

**What.** A workbook whose bytes had changed since it was zipped was read as if it were whole. With one bit of its sheet changed, a depth of 95 was read as 15.

**Found by** a model, by reading the library while it reviewed the change that unzipped a workbook only once.

**Cause.** The library drops the error that ends a part, so it checks no length or checksum. The importer's own second reading of the sheet had checked that one part by accident.
The shared strings, which hold most ids and words, had never been checked: `ford-7` was read as `ford-6` before that change too.

**Fix.** Every part is unzipped once more, into nothing, after the library has refused any workbook over 64 MiB. To undo the change would have mended only the sheet.
To take checksums of the library's copies would save that pass, but would repeat its rules for parts' names.

**Test.** `TestADamagedOrOversizeWorkbookIsRefusedCheaply`. It also shows that a sheet past the limit is refused within 16 MiB of allocation, whether or not the zip admits its size.
