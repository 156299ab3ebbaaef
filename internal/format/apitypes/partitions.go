package apitypes

// Partitions says which stores hold each partition.
type Partitions struct {
	URLs     []string `json:"urls" doc:"Of the stores."`
	Replicas [][]int  `json:"replicas" doc:"For each partition, the places in urls of its stores, the usual writer first."`
}
