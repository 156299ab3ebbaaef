# A file that was cut inside its last cell gave a smaller number

**How it showed.** A download that ended in `12`, of `120`, loaded as a change.

**Cause.** RFC 4180 lets the last record go without a line end, so the cut file is valid, and it lacked no thing.

**Fix.** Refusing every such file would turn away whole ones. A last cell that the mapping reads is shown in the summary, and is refused
if it is blank or the start of what the feed last said there.
