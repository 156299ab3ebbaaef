package client

import (
	"context"
	"fmt"
	"net/http"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// The parts of a report. docs/reference/api.md describes each field.
type (
	// A Batch is a Header and its Observations.
	Batch = intake.Batch
	// A Header is a batch's boot, clock readings and time token.
	Header = intake.Header
	// An Observation is one report.
	Observation = intake.Observation
	// A Reference names an observation by network, source, boot, seq and any witness.
	Reference = intake.Reference
	// A Ruling names the inputs that its author weighed.
	Ruling = intake.Ruling
	// A Receipt is a batch's Results and a fresh TimeToken.
	Receipt = intake.Receipt
	// A Result is an observation's ID if it was saved, or else an Error.
	Result = intake.Result
	// A Value is a string, an exact decimal number or a boolean.
	Value = record.Value
	// An ID names an observation by what its source said.
	ID = record.ID
)

// MaxBatch is the most observations that one batch may hold.
const MaxBatch = intake.MaxRows

// UnknownTime is the time token of a batch whose observations may be of any age. They make no fact clear.
const UnknownTime = intake.UnknownTime

// Text returns a string as a value.
func Text(s string) Value { return record.TextValue(s) }

// Bool returns a boolean as a value.
func Bool(b bool) Value { return record.BoolValue(b) }

// Number returns mantissa × 10^exponent as a value.
func Number(mantissa int64, exponent int16) Value { return record.NumberValue(mantissa, exponent) }

// ParseNumber returns a decimal number, spelt as in JSON, as a value.
func ParseNumber(s string) (Value, error) { return record.ParseNumber(s) }

// Time is a reading of a network's own timeline.
type Time = apitypes.Time

// Time returns the network's time, and a token that proves it has passed.
func (c *Client) Time(ctx context.Context) (*Time, error) { return get[Time](ctx, c, "/v1/time", nil) }

// Report sends a batch, and returns a result for each observation in it.
// Observations that a store could not save just then are sent again a few times;
// one that still says Retry is the caller's to keep. After an error any of the
// batch may have been saved, and sending it again counts nothing twice.
func (c *Client) Report(ctx context.Context, b *Batch) (*Receipt, error) {
	receipt, err := c.report(ctx, b, persistence{})
	for round := 0; err == nil && round < maxRounds; round++ {
		again, places := Batch{Header: b.Header}, []int(nil)
		for i := range receipt.Results {
			if receipt.Results[i].Retry {
				again.Observations, places = append(again.Observations, b.Observations[i]), append(places, i)
			}
		}
		if len(places) == 0 || !host.Sleep(ctx, Backoff(round, nil)) {
			break
		}
		second, failure := c.report(ctx, &again, persistence{})
		if failure != nil {
			break // the first receipt stands
		}
		for i, place := range places {
			receipt.Results[place] = second.Results[i]
		}
		receipt.TimeToken = second.TimeToken
	}
	return receipt, err
}

func (c *Client) report(ctx context.Context, b *Batch, p persistence) (*Receipt, error) {
	const usualHeader, usualRow = 256, 48
	body := b.AppendCompact(make([]byte, 0, usualHeader+usualRow*len(b.Observations)))
	if len(body) > intake.MaxBody {
		// A store would hang up in mid-request, which looks like a dead store.
		return nil, &Error{Status: http.StatusRequestEntityTooLarge, Detail: fmt.Sprintf("batch is over %d MiB", intake.MaxBody>>20)}
	}
	fits := func(answer []byte) bool {
		receipt, err := intake.ReadReceipt(answer)
		return err == nil && len(receipt.Results) == len(b.Observations)
	}
	answer, err := c.call(ctx, &request{method: http.MethodPost, path: "/v1/observations", contentType: intake.CompactType, body: body, fits: fits, persistence: p, route: c.routeBatch(b)})
	if err != nil {
		return nil, err
	}
	return intake.ReadReceipt(answer.body)
}
