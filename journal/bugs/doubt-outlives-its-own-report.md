# A summary's doubt outlived its own report

**What.** An origin retired a store's key as stolen in mid-merge, or restricted a kind and lifted the rule. Its closures then arrived, and the same crew reopened the roads. They stayed contested closed: 9 of 40 after the theft, and all 40 after the rule. A first rule on any other kind left such doubts too.

**Found by** a model acting as a tester, on running networks.

**Cause.** A summary that ends without its records leaves doubts from the source `summary:ORIGIN`. That is another witness than the crew, so the crew's next word did not end them. And a closure counted as borne out only if it was its witness's last record of that minute.

**Fix.** The doubt's witness is a digest of the entry's. The rule ends it by that witness's provably later report, or by the very bulletin, ruling or repeat. No doubt is saved if that would end it at once, if a later summary has the entry, or if only copying kept the records back and a copy fits. To withdraw the doubt when the records came was rejected: the withdrawal could reach a third member before the closure does.

**Test.** `store` `TestASummarysDoubtEndsOnceItsReportHasComeAndBeenReplaced` and `TestARuleOnAnotherKindDuringASummaryLeavesNoDoubt`; `verdict` `TestAProxyEndsOnlyByWhatItStandsFor`.

**Cost.** One name for each witness that has such a doubt. The doubt of an agency's own list still needs a ruling or a later report. So does one whose witness reopened within the closure's minute, before the doubt was saved, and has been silent since. A partner on an earlier release keeps them all.
