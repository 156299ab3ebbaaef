# A partner could stop the import from a third network

**What.** A partner offered all future positions of a third network's log, and answered the fetch with a byte every ten seconds. The third
network's own backlog in that log was then never fetched.

**How it was found.** By reading `take`. The first version of `TestADawdlingPartnerHoldsUpNoThirdNetwork` passed without the fix, because
cutting a link to build a backlog restarted the session and freed the claim. It now uses a burst of writes.

**Cause.** Claims keep a range from being fetched twice. They are shared by all partners, and any byte keeps a fetch alive.

**Fix.** An importer with nothing else to fetch takes a span that has waited a minute, claimed or not.
