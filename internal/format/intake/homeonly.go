package intake

// KeptHome is the warning on an observation that a store made home-only.
const KeptHome = "home_only: it speaks of a report that is home-only, so it too stays in this network. Other networks still go by your earlier reports"

// AlreadyShared is the warning on a home-only observation whose repeat, or earlier try, was saved as shareable.
const AlreadyShared = "value: it stays in this network, but a repeat or an earlier try of it came first and is shareable, so other networks get its value all the same"
