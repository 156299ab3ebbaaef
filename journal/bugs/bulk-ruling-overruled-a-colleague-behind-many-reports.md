# A bulk ruling overruled a colleague's, unseen, on a fact with many reports

**Found by** a model that was studying an unsteady test. It also wrote the fix.

**How it showed.** An officer ticked an entry, a colleague ruled on it, and a report brought it back. With twelve or more reports that count, her bulk ruling overruled the colleague's, which the dialog never showed.

**Cause.** A preview lists twelve inputs, with rulings last. The console concluded from that list that there was no ruling.

**Fix.** A preview always lists the rulings that stand.

**Test.** `TestNoBulkRulingOverrulesAColleagueBehindManyReports`, in a browser.

**Cost.** Standing rulings count toward a preview's bound of 50 inputs, past which the entry is left for a single ruling.
