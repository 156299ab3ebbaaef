package peers

import (
	"fmt"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/rpc"
)

// OtherMap says that a store has another map than its caller, which should catch up and try again.
func OtherMap(name string, theirs, ours placement.ID) error {
	return fmt.Errorf("%w: %s has map %s, not %s", rpc.ErrOutdated, name, theirs, ours)
}
