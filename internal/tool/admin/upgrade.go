package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"example.org/entente/client"
	"example.org/entente/internal/base/version"
	"example.org/entente/internal/cluster/metadata"
)

// NextVersion returns the cluster version that every node is ready for, or else what stands in the way. It is the one in force if all answer, and none serves a later.
func NextVersion(status *client.Upgrade) (int, error) {
	next, wanted := status.ClusterVersion+1, false
	var obstacles []string
	for _, n := range status.Nodes {
		switch wanted = wanted || n.Newest >= next; {
		case n.Error != "":
			// One that runs an earlier release may refuse the others' calls.
			wanted, obstacles = true, append(obstacles, n.Name+" does not answer, so upgrade it, start it or drain it")
		case n.Newest < next:
			obstacles = append(obstacles, n.Name+" has yet to be upgraded")
		case n.Preparing:
			obstacles = append(obstacles, n.Name+" is still preparing, so wait")
		}
	}
	if !wanted {
		return status.ClusterVersion, nil
	} else if len(obstacles) > 0 {
		return 0, errors.New(strings.Join(obstacles, "; "))
	}
	return next, nil
}

// FinishUpgrade signs the next cluster version if every node is ready for it, and reports whether it did. Call Fetch first, and Commit afterwards.
func (s *Session) FinishUpgrade(ctx context.Context) (raised bool, _ error) {
	var status *client.Upgrade
	if err := s.call(func(api *client.Client) (err error) {
		status, err = api.Upgrade(ctx)
		return err
	}); err != nil {
		return false, err
	}
	next, err := NextVersion(status)
	switch {
	case err != nil:
		return false, fmt.Errorf("%s stays at cluster version %d: %w", s.Name(), status.ClusterVersion, err)
	case next > version.Newest:
		return false, fmt.Errorf("this program serves no cluster version after %d; run the one that the nodes run", version.Newest)
	case next <= s.State.ClusterVersion():
		return false, nil
	}
	return true, s.Add(metadata.NewClusterVersion(s.Root, next))
}
