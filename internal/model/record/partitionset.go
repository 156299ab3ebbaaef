package record

// A PartitionSet is an array, so that its order is fixed and its zero value is empty.
type PartitionSet [Partitions]bool

// SetOf returns the set of some partitions.
func SetOf(parts []Partition) (set PartitionSet) {
	for _, p := range parts {
		set[p] = true
	}
	return set
}
