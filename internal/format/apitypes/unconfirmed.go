package apitypes

// Unconfirmed names the stores that have not confirmed every sharing rule.
type Unconfirmed struct {
	Stores []string `json:"stores"`
}
