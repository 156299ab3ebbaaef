# A snapshot that was cut short closed the shelters that it lacked

**What.** A CSV or NDJSON file that ended early, or one page of a paged JSON list, was read as the whole list. With `missing = "gone"`,
every thing after the cut was reported as gone. A cut inside the last cell also reported 12 for 120.

**Cause.** Nothing marks the end of those formats. It was known, and listed as a limit.

**Fix.** Such a file is compared with the network once before anything is sent. If it lacks something, the import fails unless it has
`--whole`. That costs a second read of the feed's last words. A threshold on the share that goes was rejected: losing the last row is
as wrong as losing half, and at a storm's end most things do go. Sending the rows and holding back only what has gone was too, for the cut cell.
