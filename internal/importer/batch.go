package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	batches []*batch
	weight  int
}

// A batch is reports that one header dates.
type batch struct {
	dating       dating
	vagueness    time.Duration
	observations []client.Observation
	rows         []int // of those
}

func (s *sender) add(ctx context.Context, r *Report) error {
	i := slices.IndexFunc(s.batches, func(b *batch) bool { return b.dating == r.dating && b.vagueness == r.vagueness })
	if i < 0 {
		i, s.batches = len(s.batches), append(s.batches, &batch{dating: r.dating, vagueness: r.vagueness})
	}
	b := s.batches[i]
	b.observations, b.rows = append(b.observations, r.Observation), append(b.rows, r.Row)
	if s.weight += weight(&r.Observation); s.weight < batchWeight {
		return nil
	}
	return s.flush(ctx)
}

func (s *sender) flush(ctx context.Context) error {
	for _, b := range s.batches {
		observations := b.observations
		if len(observations) == 0 {
			continue
		}
		header, err := s.header(ctx, b)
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
				s.Warned.add(b.rows[i], errors.New(strings.Join(result.Warnings, "; ")))
			}
		}
		b.observations, b.rows = observations[:0], b.rows[:0]
	}
	s.weight = 0
	return nil
}

func (s *sender) header(ctx context.Context, b *batch) (client.Header, error) {
	// The feed's last words are looked up under the names sent, and a respelt one would seem to have gone.
	h := client.Header{Boot: s.boot(), Exact: true}
	switch b.dating {
	case imported:
		h.TimeToken = s.read.Token
	case typed:
		h = s.typedHeader(h)
	case stated:
		if s.token.Text == "" {
			now, err := s.source.Time(ctx)
			if err != nil {
				return h, err
			}
			s.token = client.TimeToken{Text: now.Token, At: time.Now()}
		}
		h.TimeToken, h.TimeTokenAt, h.SentAt, h.Accuracy = s.token.Text, s.token.At, time.Now(), (s.mapping.Accuracy + b.vagueness).Seconds()
	}
	return h, nil
}
