# A report that had crossed unsaved came back as a rollback

**Found by** a model, before release 0.3.0, which listed it as a known issue.

**How it showed.** An early release sent a report before a majority had it, and its one disk was lost. When the partner handed it back, default reads stopped.

**Cause.** Every block that came back was taken to have been saved.

**Fix.** If the block's life is of an earlier release, and the disk recalls the time of each of its records, the loss is only suspected. It cannot be dismissed, since a rollback of a few seconds before an upgrade gives the same bytes.

**Tests.** `store` `TestAReportThatAnEarlierReleaseSentUnsavedComesBackAsNoRollback`.

**Cost.** Such a short rollback is now suspected, and not declared.
