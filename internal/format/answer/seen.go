package answer

// SeenHeader carries, in a read, the imports of an answer that another store gave.
const SeenHeader = "Entente-Seen"

// FreshnessHeader carries the Freshness of a stream, as JSON.
const FreshnessHeader = "Entente-Freshness"

// StreamHeader marks a stream as a store's. Something else at its address may answer 200 to any call.
const StreamHeader = "Entente-Stream"

// ImportPoints lets a client take the imports of any answer that has a Freshness.
func (f *Freshness) ImportPoints() map[string]Import { return f.Imports }

// SlowHeader marks the answers of a store that its peers find far slower than the rest. Another would serve sooner.
const SlowHeader = "Entente-Slow"
