package intake

// KeptHome is the warning on an observation that a store made home-only.
const KeptHome = "home_only: it speaks of a report that is home-only, so it too stays in this network. Other networks still go by your earlier reports"

// HeldForItsOriginal is the warning on a repeat, withdrawal or telling that a store made home-only because its original may be missing.
const HeldForItsOriginal = "home_only: the network has lost data or may lack some, and a report that it repeats, withdraws or retells may have been home-only. So it stays in this network until that proves to be shareable, or an officer releases it"

// AlreadyShared is the warning on a home-only observation whose repeat, or earlier try, was saved as shareable.
const AlreadyShared = "value: it stays in this network, but a repeat or an earlier try of it came first and is shareable, so other networks get its value all the same"
