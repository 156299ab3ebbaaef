package apitypes

// An Upgrade says how far a network's nodes are from its next cluster version.
type Upgrade struct {
	ClusterVersion int            `json:"cluster_version" doc:"The one that is in force."`
	Nodes          []NodeVersions `json:"nodes" doc:"The stores, and then the gateways."`
}

// NodeVersions are what one node runs.
type NodeVersions struct {
	Name      string `json:"name"`
	Role      string `json:"role" doc:"store or gateway."`
	Release   string `json:"release,omitempty"`
	Oldest    int    `json:"oldest,omitempty" doc:"The earliest cluster version that it serves."`
	Newest    int    `json:"newest,omitempty" doc:"The latest."`
	InForce   int    `json:"in_force,omitempty" doc:"The one that it knows to be in force."`
	Preparing bool   `json:"preparing,omitempty" doc:"It is still catching up, or judging its picture."`
	Error     string `json:"error,omitempty" doc:"Why it gave no answer."`
}
