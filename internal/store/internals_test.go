package store

// The wire messages, for tests that play a partner. Those run whole nodes, and so are outside the package.
type (
	Bulletin         = bulletin
	Point            = point
	WatchRequest     = watchRequest
	FetchRequest     = fetchRequest
	FetchHeader      = fetchHeader
	PutRequest       = putRequest
	InventoryRequest = inventoryRequest
)

const (
	CallWatch     = callWatch
	CallFetch     = callFetch
	CallInventory = callInventory
	CallPut       = callPut
	MostStreams   = mostStreams
)
