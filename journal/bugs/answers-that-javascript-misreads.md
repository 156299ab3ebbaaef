# JavaScript misread two answers

**Found by** a model acting as tester, on real processes.

**How it showed.** A 404 did not fit its schema, and `JSON.parse` rounded the eras of `/v1/crossings`.

**Cause.** Errors were described by the framework's type, and an era takes 64 bits.

**Fix.** Errors are described as `Problem`, and those eras are text, as all others are.

**Test.** `test/doubts` `TestOtherLanguagesCanReadWhatQualifiesAnAnswer`.

**Cost.** A program that reads `/v1/crossings` must take `Era` as text.
