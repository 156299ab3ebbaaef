package apitypes

// A Pause stops all exchange with another network.
type Pause struct {
	Partner string `json:"partner"`
}
