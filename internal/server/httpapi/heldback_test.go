package httpapi_test

import (
	"slices"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A repeat that an earlier release kept at home is stored as one that its sender marked.
func TestTheOperatorReleasesWhatWasHeldBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, labtest.Start(t, 3, 1, "norvale", "tessaly"), 3, "desk")
	row := func(seq uint64, thing string, repeats *client.Reference) client.Observation {
		return client.Observation{Seq: seq, Thing: thing, Attribute: "status", Value: client.Text("closed"), Repeats: repeats, HomeOnly: true}
	}
	radioed, secret := &client.Reference{Network: "norvale", Source: "crew", Boot: "b", Seq: 1}, &client.Reference{Network: "norvale", Source: "desk", Boot: "b", Seq: 1}
	saved := f.save("desk", client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{
		row(1, "refuge/1", nil), row(2, "refuge/1", secret), row(3, "refuge/2", secret), row(4, "bridge/7", radioed), row(5, "bridge/8", radioed),
	}})
	operator := f.Operator("norvale")
	listed := func() (things []string) {
		all, err := operator.HeldBack(t.Context())
		must(t, err)
		for _, o := range all.Observations {
			things = append(things, o.Thing)
		}
		slices.Sort(things)
		return things
	}
	if got := listed(); !slices.Equal(got, []string{"bridge/7", "bridge/8"}) {
		t.Errorf("%v are held back", got)
	}
	for _, want := range [][]client.ID{{saved[3].ID}, nil} {
		released, err := operator.Release(t.Context(), saved[0].ID, saved[1].ID, saved[2].ID, saved[3].ID)
		if must(t, err); !slices.Equal(released.IDs, want) {
			t.Errorf("%v were released, want %v", released.IDs, want)
		}
	}
	f.Settle()
	var abroad []string
	must(t, f.Operator("tessaly").Observations(t.Context(), func(o *client.Saved) error {
		abroad = append(abroad, o.Source+" "+o.Thing)
		return nil
	}))
	if left := listed(); !slices.Equal(abroad, []string{"desk bridge/7"}) || !slices.Equal(left, []string{"bridge/8"}) {
		t.Errorf("the partner holds %v, and %v are still held back", abroad, left)
	}
}

func TestWhatMentionsAReleasedReportCanFollowIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, labtest.Start(t, 1, 1, "norvale"), 1, "desk")
	save := func(o client.Observation) client.ID {
		o.Attribute, o.Value = "status", client.Text("closed")
		return f.save("desk", client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{o}})[0].ID
	}
	secret := save(client.Observation{Seq: 1, Thing: "refuge/1", HomeOnly: true})
	repeat := save(client.Observation{Seq: 2, Thing: "bridge/7", HomeOnly: true, Repeats: &client.Reference{Network: "norvale", Source: "crew", Boot: "b", Seq: 1}})
	closure := save(client.Observation{Seq: 3, Thing: "road/1", Note: "as in " + repeat.String()})
	save(client.Observation{Seq: 4, Thing: "road/2", Note: "as in " + repeat.String() + " and " + secret.String()})
	save(client.Observation{Seq: 5, Thing: "road/3", Note: "ticket 0123456789abcdef0123456789abcdef", HomeOnly: true})
	operator := f.Operator("norvale")
	for _, want := range [][]client.ID{{repeat}, {closure}, nil} {
		all, err := operator.HeldBack(t.Context())
		must(t, err)
		var ids []client.ID
		for _, o := range all.Observations {
			ids = append(ids, o.ID)
		}
		if !slices.Equal(ids, want) {
			t.Fatalf("%v are held back, want %v", ids, want)
		}
		if ids != nil {
			_, err = operator.Release(t.Context(), ids...)
			must(t, err)
		}
	}
	must(t, operator.Observations(t.Context(), func(o *client.Saved) error {
		if slices.Contains(o.Flags, "twin") {
			t.Errorf("the report of %s is flagged as if its device were cloned", o.Thing)
		}
		return nil
	}))
}
