package answer

// Replicas is one store's share of a Status: that of each partition that it holds.
type Replicas struct {
	Replicas []Replica `json:"replicas"`
	Freshness
}

// A Replica sums up one store's copy of a partition. Like a Status, it leaves home-only observations out.
type Replica struct {
	Partition      int              `json:"partition"`
	Observations   map[string]int64 `json:"observations" doc:"Distinct observations, by origin network."`
	HoldingsDigest string           `json:"holdings_digest" doc:"A digest of the stamped observations."`
	PictureDigest  string           `json:"picture_digest" doc:"This partition's part of the status's."`
	JointDigest    string           `json:"joint_digest" doc:"Likewise. It rests on other partitions too, so replicas need agree on it only while nothing is written."`
	Facts          int64            `json:"facts"`
	Contested      int64            `json:"contested" doc:"The facts that this partition's own reports put in the queue."`
}
