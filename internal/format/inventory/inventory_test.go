package inventory

import (
	"bytes"
	"compress/flate"
	"slices"
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

type signer struct{}

func (signer) KeyID() trust.KeyID         { return trust.KeyID{} }
func (signer) Sign(string, []byte) []byte { return make([]byte, 64) }

// history returns the inventory of a network after some restarts, whose newest logs have grown.
func history(lives int, grown uint64) *Inventory {
	var spans []frontier.Span
	for life := range lives {
		for p := range record.Partitions {
			span := frontier.Span{Log: frontier.Log{Origin: "norvale", Life: frontier.Life(life), Partition: record.Partition(p)}}
			if span.Range.To = 1 + uint64(p*p*(life+7)%50_000); life == lives-1 {
				span.Range.To += grown
			}
			spans = append(spans, span)
		}
	}
	return Sign(signer{}, Subject{Network: "norvale"}, 1, int64(grown), spans)
}

func TestAnUpdateCostsWhatChangedNotWhatIsHeld(t *testing.T) {
	old := history(300, 0)
	for _, c := range []struct {
		name string
		now  *Inventory
		most int
	}{{"idle", old, 100}, {"busy", history(300, 9), 2000}, {"restarted", history(301, 0), 4000}} {
		summary := old.Summary()
		u := c.now.Beyond(summary)
		got, err := old.Apply(u)
		if err != nil || !bytes.Equal(got.text(), c.now.text()) {
			t.Fatalf("%s: the update does not give what was signed: %v", c.name, err)
		}
		size := len(wire.MustMarshal(u))
		if t.Logf("%s: %d bytes asked, %d answered", c.name, len(summary), size); size > c.most {
			t.Fail()
		}
	}
}

func TestTheSignedTextIsPinned(t *testing.T) {
	const want = "norvale\n1\n00000000000000ff 1500\ne3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855\n"
	if got := Sign(signer{}, Subject{Network: "norvale", Scope: Shared}, 255, 1500, nil).text(); string(got) != want || purpose != "inventory 1" {
		t.Errorf("%q under %q", got, purpose)
	}
}

func TestAnUpdateThatExpandsEnormouslyIsRefused(t *testing.T) {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestSpeed)
	span := frontier.Span{Log: frontier.Log{Origin: string(make([]byte, 1<<20))}}
	_, _ = w.Write(wire.MustMarshal(slices.Repeat([]frontier.Span{span}, maxPlain>>20+1)))
	_ = w.Close()
	if _, err := new(Inventory).Apply(&Update{Spans: packed.Bytes()}); err == nil {
		t.Error("it was taken")
	}
}

func FuzzApply(f *testing.F) {
	old := history(2, 0)
	f.Add(wire.MustMarshal(history(3, 1).Beyond(old.Summary())))
	before := old.text()
	f.Fuzz(func(t *testing.T, b []byte) {
		var u Update
		if wire.Unmarshal(b, &u) != nil {
			return
		}
		if v, err := old.Apply(&u); err == nil && !slices.IsSortedFunc(v.Spans, compareSpans) || !bytes.Equal(old.text(), before) {
			t.Fatal("the result is out of order, or the original has changed")
		}
	})
}
