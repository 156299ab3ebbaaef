# A true windows-1252 file was refused as UTF-8

**What.** A cell such as `JOSÉ’S` made its row wrong, so the file was refused.

**Found by** a model, reading the code.

**Cause.** The bytes of a capital with an accent and a curly quote are valid UTF-8, which was the whole test.

**Fix.** A cell passes if those bytes would be one rare character that the encoding lacks.

**Test.** The test of encodings in `internal/importer/reading_test.go`.
