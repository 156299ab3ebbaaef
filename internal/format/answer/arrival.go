package answer

// Arrivals is what came from other networks in some stretch of time.
type Arrivals struct {
	Arrivals []Arrival `json:"arrivals" doc:"By latest, oldest first."`
	Freshness
}

// An Arrival is what one store saw come from one network, between two checkpoints.
type Arrival struct {
	Interval
	Era        string           `json:"era" doc:"The era of earliest and latest, which are on this network's own timeline."`
	Store      string           `json:"store"`
	Network    string           `json:"network,omitempty" doc:"Its origin. In an entry of release 0.2.0, the partner that handed it over, if any did."`
	Gateway    string           `json:"gateway,omitempty" doc:"This network's own. Only in an entry of release 0.2.0."`
	Records    map[string]int64 `json:"records,omitempty" doc:"How many came of each origin."`
	Summarised map[string]int64 `json:"summarised,omitempty" doc:"For how many records of each origin a summary came."`
	Ranges     []string         `json:"ranges,omitempty" doc:"The records' logs and positions, if a thing was asked for."`
	Documents  []string         `json:"documents,omitempty" doc:"Their ids, in base64."`
}
