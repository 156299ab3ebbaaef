package api_test

import (
	"slices"
	"testing"

	"entente/client"
	"entente/internal/lab/labtest"
	"entente/internal/testkit/knownissue"
)

// The mark stays on the record, and 46fe55e cannot read a record that has it.
func TestAClosureSavedWithNoPartnerCanBeReadByAnyThatJoins(t *testing.T) {
	t.Parallel()
	f := newFleet(t, labtest.Start(t, 1, 1, "norvale"), 4, "crew")
	saved := f.save("crew", client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{
		{Seq: 1, Thing: "bridge/1", Attribute: "status", Value: client.Text("closed"), Age: 30},
	}})
	var flags []string
	must(t, f.Operator("norvale").Observations(t.Context(), func(o *client.Saved) error {
		if o.ID == saved[0].ID {
			flags = o.Flags
		}
		return nil
	}))
	knownissue.Shows(t, "old-joiner-cannot-read-a-closure", slices.Contains(flags, "backdated"), "its flags are %v", flags)
}
