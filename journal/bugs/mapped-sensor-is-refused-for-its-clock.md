# A mapped sensor was refused for its clock

**What.** A gauge that said 1970 had its flood kept aside.

**Found by** a model acting as a tester, on running programs.

**Cause.** Messages had the importer's range for dates.

**Fix.** A time that is missing or unreadable is left out. The report has no earliest, and is in a boot that only such reports share.

**Test.** `TestSensorsOwnFormats`.

**Cost.** A mapping with the wrong unit of time gives a warning, and no longer refusals.
