package arrival_test

import (
	"slices"
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/arrival"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func TestAnEntryIsReadOnlyInItsFormat(t *testing.T) {
	t.Parallel()
	value := wire.MustMarshal([]any{"tessaly", "gateway-1", []any{[]any{"third", 7, 1, [][3]int{{200, 10, 5}}}}, nil, nil})
	r := record.Record{Attribute: "arrivals 1", Value: record.TextValue(string(value)), Teller: record.Intern("norvale", "store-2", "", "", "")}
	want := frontier.Span{Log: frontier.Log{Origin: "third", Life: 7, Lane: 1, Partition: 200}, Range: frontier.Range{From: 10, To: 15}}
	if e, err := arrival.Read(&r); err != nil || e.Store != "store-2" || e.Network != "tessaly" || e.Gateway != "gateway-1" || !slices.Equal(e.Spans, []frontier.Span{want}) {
		t.Errorf("it reads as %+v, %v", e, err)
	}
	r.Attribute = "arrivals 2"
	if _, err := arrival.Read(&r); err == nil {
		t.Error("an unknown format was read")
	}
}
