package intake

// KeptHome is the warning on an observation that a store made home-only.
const KeptHome = "home_only: it speaks of a report that is home-only, so it too stays in this network. Other networks still go by your earlier reports"
