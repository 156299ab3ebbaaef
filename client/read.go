package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// The answers to reads. docs/reference/api.md describes each field.
type (
	// A Fact is a verdict, a page of its inputs, and how fresh it is.
	Fact = answer.Fact
	// A Thing is the verdicts on one thing.
	Thing = answer.Thing
	// An Input is a claim on a fact, with its class, weight and role.
	Input = answer.Input
	// A Page is part of a list of facts.
	Page = answer.Page
	// Changes is a stretch of the change feed.
	Changes = answer.Changes
	// Status is a network's counts, digests and import points.
	Status = answer.Status
	// A Saved is an observation as a network holds it.
	Saved = answer.Observation
	// A Record is an observation with its raw stamp, as stores exchange it.
	Record = record.Record
)

// A ReadOption adjusts a read.
type ReadOption func(url.Values)

// Param sets any query parameter that docs/reference/api.md lists for the read.
func Param(name, value string) ReadOption { return func(q url.Values) { q.Set(name, value) } }

// Stale accepts an answer, labelled as stale, from a store that lacks a majority.
func Stale() ReadOption { return Param("stale", "true") }

// Limit sets the size of a page.
func Limit(n int) ReadOption { return Param("limit", strconv.Itoa(n)) }

// Offset skips the first inputs of a fact.
func Offset(n int) ReadOption { return Param("offset", strconv.Itoa(n)) }

// Cursor resumes a list where the last page ended.
func Cursor(next string) ReadOption { return Param("cursor", next) }

// Partition keeps a list of facts or observations to one of the 256 partitions.
func Partition(p int) ReadOption { return Param("partition", strconv.Itoa(p)) }

// Records has a fact or thing read from a partner's records, if they can be fetched, and not from its summary.
func Records() ReadOption { return Param("records", "true") }

// About keeps a list of observations to one thing.
func About(thing string) ReadOption { return Param("thing", thing) }

func query(options []ReadOption, more ...ReadOption) url.Values {
	q := url.Values{}
	for _, set := range append(more, options...) {
		set(q)
	}
	return q
}

// NotFound reports whether err says that nobody has reported on a fact or thing.
func NotFound(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && !e.foreign && e.Status == http.StatusNotFound
}

// Fact returns the verdict on one attribute of a thing.
func (c *Client) Fact(ctx context.Context, thing, attribute string, options ...ReadOption) (*Fact, error) {
	return getAbout[Fact](ctx, c, "/v1/fact", query(options, About(thing), Param("attribute", attribute)))
}

// Thing returns the verdicts on all attributes of a thing.
func (c *Client) Thing(ctx context.Context, thing string, options ...ReadOption) (*Thing, error) {
	return getAbout[Thing](ctx, c, "/v1/thing", query(options, About(thing)))
}

// Facts returns a page of all facts.
func (c *Client) Facts(ctx context.Context, options ...ReadOption) (*Page, error) {
	return get[Page](ctx, c, "/v1/facts", query(options))
}

// Contested returns a page of the queue: the contested facts, most urgent first,
// and then those that need a person for another reason.
func (c *Client) Contested(ctx context.Context, options ...ReadOption) (*Page, error) {
	return get[Page](ctx, c, "/v1/contested", query(options))
}

// Changes returns the facts that changed since a Cursor, or all facts from none.
func (c *Client) Changes(ctx context.Context, options ...ReadOption) (*Changes, error) {
	return get[Changes](ctx, c, "/v1/changes", query(options))
}

// Status returns what the network holds.
func (c *Client) Status(ctx context.Context, options ...ReadOption) (*Status, error) {
	return get[Status](ctx, c, "/v1/status", query(options))
}

// Crossings returns the evidence by which verdicts order reports across eras.
func (c *Client) Crossings(ctx context.Context) (*timeline.Evidence, error) {
	return get[timeline.Evidence](ctx, c, "/v1/crossings", nil)
}

// Node decodes one store's own figures, as JSON, into any value. Give the client
// just that store's URL.
func (c *Client) Node(ctx context.Context, into any) error {
	raw, err := get[json.RawMessage](ctx, c, "/v1/node", nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(*raw, into)
}

// Observations yields each observation once, until yield fails. A stream that
// breaks off is an error, never a short list.
func (c *Client) Observations(ctx context.Context, yield func(*Saved) error, options ...ReadOption) error {
	return c.export(ctx, "/v1/observations", query(options), eachLine(yield))
}

// asStandard decodes as encoding/json does, but in one pass, which takes a third of the time.
var asStandard = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false))

// eachLine reads a stream of NDJSON.
func eachLine[T any](yield func(*T) error) func(*bufio.Reader) func() error {
	return func(r *bufio.Reader) func() error {
		return func() error {
			text, err := r.ReadBytes('\n')
			if len(bytes.TrimSpace(text)) == 0 || err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			var line T
			if err := jsonv2.Unmarshal(text, &line, asStandard); err != nil {
				return err
			}
			return yield(&line)
		}
	}
}

// Records is Observations for checkers and bulk readers: it yields one partition's
// observations in the stores' own form, some thousands from one origin at a time.
func (c *Client) Records(ctx context.Context, partition int, yield func([]Record) error, options ...ReadOption) error {
	return c.frames(ctx, "/v1/observations", query(options, Partition(partition), Param("format", "rows")), yield)
}

func (c *Client) frames(ctx context.Context, path string, q url.Values, yield func([]Record) error) error {
	return c.export(ctx, path, q, func(r *bufio.Reader) func() error {
		return func() error {
			records, err := intake.ReadFrame(r)
			if err != nil {
				return err
			}
			return yield(records)
		}
	})
}

// export runs a step over the stream of observations until it returns io.EOF.
func (c *Client) export(ctx context.Context, path string, q url.Values, open func(*bufio.Reader) (step func() error)) error {
	// Nothing is yielded until this much has come, so a short stream fails over like any call.
	const head = 64 << 10
	for try := 1; ; try++ {
		r, err := c.stream(ctx, path, q)
		if err != nil {
			return err
		}
		first, err := io.ReadAll(io.LimitReader(r.stream, head))
		if err != nil && try < maxRounds {
			r.stream.Close()
			continue
		}
		defer r.stream.Close()
		for step := open(bufio.NewReaderSize(io.MultiReader(bytes.NewReader(first), r.stream), head)); err == nil; {
			err = step()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return fmt.Errorf("read observations: %w", err)
	}
}
