package lab

// ReadCluster returns the description that a lab in dir wrote when it was ready.
func ReadCluster(dir string) (*Cluster, error) { return readCluster(dir, ClusterFile) }
