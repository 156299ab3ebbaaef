package answer

// Totals are counts of things, and sums of one of their attributes.
type Totals struct {
	All      Group    `json:"all" doc:"Each thing once, though one that touches several areas is in the group of each. If areas were asked for, it leaves out the things with no place."`
	Groups   []Group  `json:"groups" doc:"By area and then kind. Those outside every area, and those with no place, come last."`
	HomeOnly bool     `json:"home_only,omitempty" doc:"Some of it rests on home-only reports or restricted kinds, so other networks may have other totals."`
	Warnings []string `json:"warnings,omitempty" doc:"Each part of the question that no fact at all passes."`
	Freshness
}

// The places of groups that are in no area.
const (
	PlaceOutside  = "outside"
	PlaceUnplaced = "unplaced"
)

// OtherKinds is the kind of a group that has all the rarer kinds, when there are too many to tell apart.
const OtherKinds = "(other kinds)"

// A Group is some things, each in one of four tallies.
type Group struct {
	Area      string `json:"area,omitempty"`
	Place     string `json:"place,omitempty" enum:"outside,unplaced" doc:"In place of an area: its things are in none, or have no place and may be in any."`
	Kind      string `json:"kind,omitempty" doc:"Past 50,000 groups, only the commonest kinds have their own, and the rest are under (other kinds)."`
	Settled   Tally  `json:"settled" doc:"Every fact that the question asks about is settled, in no queue and not overdue. Only these can be relied on."`
	Contested Tally  `json:"contested" doc:"One of them is contested, or in the queue for another reason, so the thing may or may not belong here."`
	Overdue   Tally  `json:"overdue" doc:"One of them is past its time for a new report."`
	Unknown   Tally  `json:"unknown" doc:"One of them has no report that counts, or the one to sum is no number that fits."`
}

// Hazards returns how many of the group's things show a hazard.
func (g Group) Hazards() int64 {
	return g.Settled.Hazards + g.Contested.Hazards + g.Overdue.Hazards + g.Unknown.Hazards
}

// Things returns how many things the group has.
func (g Group) Things() int64 {
	return g.Settled.Things + g.Contested.Things + g.Overdue.Things + g.Unknown.Things
}

// Where names the group's area for a person, or is empty if things are not grouped by place.
func (g Group) Where() string {
	switch g.Place {
	case PlaceOutside:
		return "(in no area)"
	case PlaceUnplaced:
		return "(place unknown)"
	}
	return g.Area
}

// A Tally counts things.
type Tally struct {
	Things  int64   `json:"things"`
	Hazards int64   `json:"hazards" doc:"Those of which a fact that the question asks about shows a hazard."`
	Sum     float64 `json:"sum" doc:"Of the values shown, each to a millionth. A contested fact shows its most cautious."`

	Unsummed int64 `json:"unsummed,omitempty" doc:"Those that show no number that fits, or lack the attribute to sum. They add nothing to sum."`
}

// SpellSum returns a tally's sum for a person, given how its number is spelt. What cannot be summed is no 0.
func (t Tally) SpellSum(number string) string {
	switch t.Unsummed {
	case 0:
		return number
	case t.Things:
		return "?"
	}
	return number + " + ?"
}
