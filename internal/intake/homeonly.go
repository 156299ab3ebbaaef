package intake

// KeptHome is the warning on an observation that a store made home-only.
const KeptHome = "home_only: it repeats, cites, withdraws or rules on a home-only report, so it too stays in this network"
