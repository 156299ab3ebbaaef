# A restarted sensor's flood lost to an old dry reading

**What.** A device restarted its numbering. Its fresh warning lost to an officer's report of five hours before, though the fact was queued. No release had this.

**Found by** a model that tested the fix for retried warnings.

**Cause.** That fix takes the earliest time from every renumbered warning, since it may be a retry whose first copy has been superseded. So the warning was judged as a retry alone, and never as news.

**Attempt.** Sparing reports that have a clock reading mended the story. But a device's clock then changed weights, and two properties of the rule failed, so it was undone.

**Fix.** Such a report may be new. If it is more cautious than the leader, and is credible or could rival it as news, the fact is contested and shows the warning. No clock is read. A summary's row marks such an entry, with a combination of marks that no row used.
The same holds of a warning or restriction that came again under a newer token, where a longer run of seeds found "flooded" settled over a closure that may have been new.

**Test.** `verdict` `TestARestartedDevicesWarningIsShownAsIfItHadKeptCounting`.

**Cost.** The fact is contested where a device that kept counting would have settled it.
