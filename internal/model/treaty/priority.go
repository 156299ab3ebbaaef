package treaty

// A Priority says which reports go first where there is no room for all.
type Priority uint8

// The priorities, from the lowest.
const (
	Routine Priority = iota
	// Limiting is that of a limit. It is below a warning's, since a meter's every reading may be one.
	Limiting
	// Warning is that of a warning or of a listed restriction.
	Warning
)

// Priority returns that of a reading.
func (r *Rule) Priority(x *Reading) Priority {
	switch {
	case r.Graded() && (x.Sense.Warns() || r.IsListedRestriction(x)):
		return Warning
	case r.IsLimit(x):
		return Limiting
	}
	return Routine
}
