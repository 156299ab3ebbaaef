package answer

// An Area is a named part of the map, such as a county. A network's areas are its own.
type Area struct {
	Name     string     `json:"name"`
	BBox     [4]float64 `json:"bbox" doc:"West, south, east and north, in degrees."`
	Vertices int        `json:"vertices" doc:"How many points its boundary has."`
}

// Areas is a list of areas.
type Areas struct {
	Areas    []Area   `json:"areas"`
	Warnings []string `json:"warnings,omitempty" doc:"What a change passed over or joined. Show them to a person."`
}
