package answer

// FreshnessHeader carries the Freshness of a stream, as JSON.
const FreshnessHeader = "Entente-Freshness"

// StreamHeader marks a stream as a store's. Something else at its address may answer 200 to any call.
const StreamHeader = "Entente-Stream"

// SlowHeader marks the answers of a store that its peers find far slower than the rest. Another would serve sooner.
const SlowHeader = "Entente-Slow"

// StaleHeader marks what a store that reaches no majority says of itself or of its documents.
const StaleHeader = "Entente-Stale"

// MadeHeader says when a request that replaces some state was first made, on the network's timeline.
const MadeHeader = "Entente-Made-At"

// EnclosedType is that of a 202 whose body has an empty line whenever the work on a slow list has moved on, and then the
// whole answer, with its status and headers. Only a caller that names it in Accept gets one.
const EnclosedType = "application/http"
