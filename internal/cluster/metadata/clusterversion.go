package metadata

import (
	"errors"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/platform/trust"
)

// A clusterVersion raises a network's. It crosses links, so that a bundle of evidence shows which rule was in force.
type clusterVersion struct {
	Version int `json:"version"`
}

func (v *clusterVersion) check() error {
	if v.Version <= version.First {
		return errors.New("it raises nothing")
	}
	return nil
}

// NewClusterVersion returns the document that raises a network's cluster version, for good.
func NewClusterVersion(root *trust.Root, to int) Document {
	return root.Document(kindClusterVersion, clusterVersion{to})
}

// ClusterVersion returns the one that is in force at home.
func (s *State) ClusterVersion() int {
	inForce := version.First
	for _, e := range s.byKind[kindClusterVersion] {
		if e.Anchor == s.home {
			inForce = max(inForce, e.body.(*clusterVersion).Version)
		}
	}
	return inForce
}
