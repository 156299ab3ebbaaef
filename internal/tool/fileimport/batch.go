package fileimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.org/entente/client"
)

// batchWeight keeps a batch far below the request limit, and quick on a thin link.
const batchWeight = 2 << 20

// A sender saves reports in batches.
type sender struct {
	*comparison
	otherBoot string // in place of the list's
	token     client.TimeToken
	batches   [typed + 1]batch // by dating
	weight    int
}

// A batch is reports that one header dates.
type batch struct {
	observations []client.Observation
	rows         []int // of those
}

// add keeps a report and its doubts together, so that a crash does not part them.
func (s *sender) add(ctx context.Context, reports ...*Report) error {
	for _, r := range reports {
		b := &s.batches[r.dating]
		b.observations, b.rows = append(b.observations, r.Observation), append(b.rows, r.Row)
		s.weight += weight(&r.Observation)
	}
	if s.weight < batchWeight {
		return nil
	}
	return s.flush(ctx)
}

func (s *sender) flush(ctx context.Context) error {
	for by := range dating(len(s.batches)) {
		b := &s.batches[by]
		observations := b.observations
		if len(observations) == 0 {
			continue
		}
		header, err := s.header(ctx, by)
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
			if len(result.Warnings) > 0 && !observations[i].Doubt {
				s.Warned.add(b.rows[i], errors.New(strings.Join(result.Warnings, "; ")))
			}
		}
		b.observations, b.rows = observations[:0], b.rows[:0]
	}
	s.weight = 0
	return nil
}

func (s *sender) header(ctx context.Context, by dating) (client.Header, error) {
	// The feed's last words are looked up under the names sent, and a respelt one would seem to have gone.
	h := client.Header{Boot: cmp.Or(s.otherBoot, s.boot()), Exact: true}
	switch by {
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
		h.TimeToken, h.TimeTokenAt, h.SentAt, h.Accuracy = s.token.Text, s.token.At, time.Now(), s.accuracy().Seconds()
	}
	return h, nil
}
