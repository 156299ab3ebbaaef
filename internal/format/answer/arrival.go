package answer

// Arrivals is a stretch of the journal of arrivals.
type Arrivals struct {
	Arrivals []Arrival `json:"arrivals" doc:"By latest, oldest first."`
	Freshness
}

// An Arrival is what one store took from elsewhere, by one way, within a few seconds.
type Arrival struct {
	Interval
	Era        string           `json:"era" doc:"The era of earliest and latest, which are on this network's own timeline."`
	Store      string           `json:"store"`
	Network    string           `json:"network,omitempty" doc:"The partner that handed it over, which may be a relay. Absent for a backup or a carried file."`
	Gateway    string           `json:"gateway,omitempty" doc:"This network's own."`
	Records    map[string]int64 `json:"records,omitempty" doc:"How many came of each origin, copies included."`
	Summarised map[string]int64 `json:"summarised,omitempty" doc:"For how many records of each origin a summary came."`
	Ranges     []string         `json:"ranges,omitempty" doc:"The records' logs and positions, if a thing was asked for."`
	Documents  []string         `json:"documents,omitempty" doc:"Their ids, in base64."`
}
