package answer

// A History is the newest of a fact's observations, whether or not they are still inputs.
type History struct {
	Observations []Observation     `json:"observations" doc:"By latest, newest first. Each network has its own timeline, so this proves no order between two networks' reports."`
	Total        int64             `json:"total" doc:"How many the fact has. GET /v1/observations streams them all."`
	Notes        map[string]string `json:"notes" doc:"The notes asked for by notes_of, by id."`
	Freshness
}
