# A home-only ruling opened a road abroad

**What.** An officer's closure, restriction or load limit had crossed. He then made a ruling that stayed at home: a graver one, or an exception for an hour. The partner showed the road open, in no queue. After the exception, so did his own network.

**Found by** a model acting as a tester, on real processes.

**Cause.** A home-only ruling of another value withdrew all its author's shareable rulings, so that the partner would not go on by an all-clear that he had given up. Yet an all-clear stayed in force abroad if he only gave it an end.

**Fix.** The withdrawal names only the rulings whose loss opens nothing, unless the new ruling is an all-clear with no end.

**Test.** `api` `TestRulings/what_stays_in_force_abroad`.

**Cost.** A partner keeps a closure or a limit that was eased in private, until its author withdraws it or shares the new ruling.
