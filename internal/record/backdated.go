package record

// Backdated is set in a record's Confidence, by the store that stamps it, if the report says when its thing was seen,
// by an age or a date. Its sequence number then orders only the telling. Like the stamp, it is no part of the ID.
const Backdated = 1 << 7

// IsBackdated reports whether a stored confidence has that bit, and is not of a later format.
func IsBackdated(confidence uint8) bool { return confidence-Backdated <= 100 }

// Percent returns a stored confidence as its source gave it.
func Percent(confidence uint8) uint8 { return confidence &^ bit(IsBackdated(confidence), Backdated) }

// Doubt is the Confidence of a record that only says what may be so. It has no weight, ends nothing, and is never Backdated.
const Doubt = 101

// IsDoubt reports whether a stored confidence is that of a doubt.
func IsDoubt(confidence uint8) bool { return confidence == Doubt }
