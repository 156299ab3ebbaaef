# The next shift left open what the last had reported

**How it showed.** With `issuer = "self"`, one clerk loaded three shelters, and another the same list less one. That one stayed open.

**Cause.** The network recalled only the caller's own reports, so for the second clerk nothing had gone.

**Fix.** It also recalls the newest report that another source of the same authority has imported under that feed. A snapshot answers
that as its own witness. Two depots may share a mapping, so lists with under a tenth in common stay apart.
