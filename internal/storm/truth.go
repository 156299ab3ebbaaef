package storm

// Covered reports whether a source can upload at a true time.
func (c Config) Covered(source int, trueMS int64) bool { return c.coverage(source, trueMS) == trueMS }
