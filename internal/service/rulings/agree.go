package rulings

import (
	"context"
	"encoding/json"
	"slices"

	"example.org/entente/internal/model/record"
)

// A proposal is a plan with no stamp.
type proposal struct {
	Shares string `json:"shares"`
	Count  int    `json:"count"`
	Rows   []byte `json:"rows"`
}

// agreeOn returns the plan that every try of a request carries out. Tries that overlap may find different inputs, and what a
// ruling names is part of its id. A request with seen needs none of this, since it is refused if the inputs differ.
func (s *Service) agreeOn(ctx context.Context, f *dossier, own plan) (plan, error) {
	if f.Seen != "" || f.DryRun || len(own.records) == 0 {
		return own, nil
	}
	question, err := json.Marshal([]any{f.author.Name, f.Decision, sortedIDs(own.after), f.lossMark, f.treatyVersion()})
	if err != nil {
		return own, err
	}
	proposed, _ := json.Marshal(proposal{own.shares, len(own.records), record.AppendRows(nil, stampedAs(own.records, record.Stamp{}))}) // it holds only text and numbers
	agreed, err := s.Ingest.Agree(ctx, f.Thing, own.records[0].Teller, question, string(proposed))
	if err != nil || agreed == string(proposed) {
		return own, err
	}
	var won proposal
	if err := json.Unmarshal([]byte(agreed), &won); err != nil {
		return own, err
	}
	records, err := record.ReadRows(f.network, won.Rows, won.Count)
	if err != nil {
		return own, err
	}
	return plan{records: stampedAs(records, f.stamp), id: records[len(records)-1].ID(), shares: won.Shares}, s.checkWords(ctx, records)
}

// treatyVersion keeps a failed request from binding a new one in the same words, under a treaty that would void it. An id does that by itself.
func (f *dossier) treatyVersion() int {
	if f.terms == nil || f.RequestID != "" {
		return 0
	}
	return f.terms.Version
}

func stampedAs(records []record.Record, stamp record.Stamp) []record.Record {
	records = slices.Clone(records)
	for i := range records {
		records[i].Stamp = stamp
	}
	return records
}
