package apitypes

import "example.org/entente/internal/platform/alarm"

// NetworkHealth is how a network is, as one of its stores finds it.
type NetworkHealth struct {
	Network string `json:"network"`
	Store   string `json:"store" doc:"The store that asked the others. One that is cut off finds them down."`
	Status  string `json:"status" doc:"ok; degraded, if some step cannot wait; or unavailable, if some partition takes no writes or gives no default reads."`
	Steps   []Step `json:"steps" doc:"What is wrong and what to do, the most pressing first."`

	Map        MapHealth        `json:"map"`
	Nodes      []NodeHealth     `json:"nodes" doc:"Every store and gateway."`
	Partitions PartitionsHealth `json:"partitions"`
	Backlogs   []BacklogHealth  `json:"backlogs" doc:"One for each partner."`
}

// The values of NetworkHealth.Status.
const (
	HealthOK          = "ok"
	HealthDegraded    = "degraded"
	HealthUnavailable = "unavailable"
)

// A Step is one problem, and what to do about it.
type Step struct {
	Severity alarm.Severity `json:"severity" doc:"page or ticket."`
	Problem  string         `json:"problem"`
	Next     string         `json:"next"`
}

// MapHealth names the map in force.
type MapHealth struct {
	Version int  `json:"version"`
	Repair  int  `json:"repair" doc:"The number of the stores' last repair of that version, or 0."`
	Settled bool `json:"settled" doc:"False while partitions are moving."`
}

// NodeHealth is how one store or gateway is.
type NodeHealth struct {
	Name        string `json:"name"`
	Role        string `json:"role" doc:"store or gateway."`
	Zone        string `json:"zone,omitempty"`
	State       string `json:"state" doc:"up, catching_up, disk_failing, moved or down; unreached, if it did not answer though its neighbours hear it; or replaced, if it is down and holds no partition."`
	DownSeconds int64  `json:"down_seconds,omitempty" doc:"For at least how long its neighbours have not heard it."`
	Replicas    int    `json:"replicas" doc:"How many partitions it holds."`
	Behind      int    `json:"behind,omitempty" doc:"Of those, how many it is still catching up on."`
}

// The values of NodeHealth.State.
const (
	NodeUp          = "up"
	NodeCatchingUp  = "catching_up"
	NodeDiskFailing = "disk_failing"
	NodeMoved       = "moved"
	NodeDown        = "down"
	NodeUnreached   = "unreached"
	NodeReplaced    = "replaced"
)

// PartitionsHealth counts the partitions in each state.
type PartitionsHealth struct {
	Whole       int              `json:"whole" doc:"Every replica serves."`
	AtRisk      int              `json:"at_risk" doc:"They work, with fewer copies than they should have."`
	Unavailable int              `json:"unavailable"`
	Groups      []PartitionGroup `json:"groups" doc:"Those that are not whole, by the replicas that they lack, the unavailable first."`
	Records     []uint64         `json:"records" doc:"How many records each of the 256 has, on its fullest replica that answered."`
}

// A PartitionGroup is the partitions that lack the same replicas.
type PartitionGroup struct {
	Unavailable bool     `json:"unavailable"`
	Partitions  []int    `json:"partitions"`
	Copies      int      `json:"copies" doc:"How many replicas of each still serve."`
	Missing     []string `json:"missing" doc:"The stores whose replicas do not."`
}

// BacklogHealth is what a network has yet to import from one partner.
type BacklogHealth struct {
	Network  string `json:"network"`
	Records  int64  `json:"records" doc:"Those that the partner has offered, and that are still to fetch. With no link, it may have many more."`
	Urgent   int64  `json:"urgent" doc:"The part of records that is about urgent things."`
	WaitsFor string `json:"waits_for" doc:"nothing, transfer, relay, link, pause, majority or stall."`
	Detail   string `json:"detail" doc:"The same in words."`
}
