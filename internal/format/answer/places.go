package answer

// Places are things to report on. They tell nothing of any verdict, and nothing that is home-only.
type Places struct {
	Places []NamedPlace `json:"places"`
}

// A NamedPlace says what a thing is called, and where it is.
type NamedPlace struct {
	Thing    string `json:"thing"`
	Name     string `json:"name,omitempty"`
	Position *Point `json:"position,omitempty" doc:"Where the thing is, or a point on its shape."`
}
