# A ruling on a summary overruled what its author never saw

**What.** While an all-clear waited for the records behind a summary, the witness of the closure ruled it closed. The all-clear named that ruling, and the bridge was settled open in both networks. A restatement of the report went the same way.

**Found by** a model acting as a tester, on running networks.

**Cause.** Any record of the same source and value passed for a summary's entry if it ended before the entry's bound, which is rounded up by as much as 64 s.

**Fix.** It must say all that the entry says, lineage and confidence too, and have been made before the summary's point.

**Test.** `TestASummarysEntryStandsOnlyForTheReportThatItSummarised`.

**Cost.** Where the summary has no point, or the report is of an earlier era, the author gets a 409 and reads the records.
