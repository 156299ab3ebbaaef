package importer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"entente/client"
)

// batchWeight keeps a batch far below the request limit, and quick on a thin link.
const batchWeight = 2 << 20

// A sender saves reports in batches.
type sender struct {
	*comparison
	token   client.TimeToken
	batches [datings][]client.Observation
	rows    [datings][]int // of the batches' observations
	weight  int
}

func (s *sender) add(ctx context.Context, r *Report) error {
	s.batches[r.dating], s.rows[r.dating] = append(s.batches[r.dating], r.Observation), append(s.rows[r.dating], r.Row)
	if s.weight += weight(&r.Observation); s.weight < batchWeight {
		return nil
	}
	return s.flush(ctx)
}

func (s *sender) flush(ctx context.Context) error {
	for d, observations := range s.batches {
		if len(observations) == 0 {
			continue
		}
		header, err := s.header(ctx, dating(d))
		if err != nil {
			return err
		}
		receipt, err := s.source.Report(ctx, &client.Batch{Header: header, Observations: observations})
		if err != nil {
			return err
		}
		for i, result := range receipt.Results {
			if !result.Saved() {
				return fmt.Errorf("save %.80q: %s", observations[i].Thing, result.Error)
			}
			if len(result.Warnings) > 0 {
				s.Warned.add(s.rows[d][i], errors.New(strings.Join(result.Warnings, "; ")))
			}
		}
		s.batches[d], s.rows[d] = observations[:0], s.rows[d][:0]
	}
	s.weight = 0
	return nil
}

func (s *sender) header(ctx context.Context, d dating) (client.Header, error) {
	// The feed's last words are looked up under the names sent, and a respelt one would seem to have gone.
	h := client.Header{Boot: s.boot(), Exact: true}
	switch d {
	case imported:
		h.TimeToken = s.read.Token
	case stated:
		if s.token.Text == "" {
			now, err := s.source.Time(ctx)
			if err != nil {
				return h, err
			}
			s.token = client.TimeToken{Text: now.Token, At: time.Now()}
		}
		h.TimeToken, h.TimeTokenAt, h.SentAt, h.Accuracy = s.token.Text, s.token.At, time.Now(), s.mapping.Accuracy.Seconds()
	}
	return h, nil
}
