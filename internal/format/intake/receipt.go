package intake

import (
	"encoding/binary"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.org/entente/internal/model/record"
)

// A Receipt is the answer to a batch.
type Receipt struct {
	Results   []Result `json:"results" doc:"One for each observation, in order."`
	TimeToken string   `json:"time_token" doc:"A token for observations made from now on."`
}

// A Result says what became of one observation. In JSON it is a ShownResult.
type Result struct {
	ID       record.ID    `json:"id"`
	Stamp    record.Stamp `json:"-"`        // if it is saved
	Warnings []string     `json:"warnings"` // if it is saved; results may share one list
	Error    string       `json:"error"`
	Retry    bool         `json:"retry"`
}

// Saved reports whether a majority of replicas hold the observation.
func (r *Result) Saved() bool { return r.Error == "" }

// A ShownResult is a Result with its stamp as times that people can read.
type ShownResult struct {
	ID       record.ID   `json:"id,omitzero" doc:"Present when the observation is saved."`
	Stamp    *ShownStamp `json:"stamp,omitzero" doc:"When the saved observation can have been made."`
	Warnings []string    `json:"warnings,omitempty" doc:"It is saved, but may not count as its sender meant. Show these to a person."`
	Error    string      `json:"error,omitzero" doc:"Present when it is not known to be saved."`
	Retry    bool        `json:"retry,omitzero" doc:"Nothing is wrong with the observation: send it again."`
}

// A ShownStamp is an interval on the network's own timeline.
type ShownStamp struct {
	Earliest *time.Time `json:"earliest" doc:"Null when unbounded: the report can then be provably later than no other."`
	Latest   *time.Time `json:"latest"`
	Era      string     `json:"era"`
}

// MarshalJSON implements json.Marshaler.
func (r Result) MarshalJSON() ([]byte, error) {
	return json.Marshal(r.Shown(), jsontext.AllowInvalidUTF8(true))
}

// Shown returns the result as JSON spells it.
func (r *Result) Shown() ShownResult {
	shown := ShownResult{ID: r.ID, Warnings: r.Warnings, Error: r.Error, Retry: r.Retry}
	if r.Saved() {
		shown.Stamp = &ShownStamp{Era: r.Stamp.Era.Name()}
		shown.Stamp.Earliest, shown.Stamp.Latest = r.Stamp.Labels()
	}
	return shown
}

// The byte that starts a result.
const (
	resultSaved = iota
	resultRefused
	resultRetry
	resultWarned
)

// AppendCompact appends the receipt in the given version of the compact encoding,
// which is that of the batch. Version 1 has no room for stamps or warnings.
func (r *Receipt) AppendCompact(dst []byte, version byte) []byte {
	dst = binary.AppendUvarint(appendText(append(dst, version), r.TimeToken), uint64(len(r.Results)))
	var last record.Stamp
	numbers := map[string]uint64{} // a batch of one mistake is told of it once
	for i := range r.Results {
		switch result := &r.Results[i]; {
		case result.Retry:
			dst = appendText(append(dst, resultRetry), result.Error)
		case !result.Saved():
			dst = appendText(append(dst, resultRefused), result.Error)
		case version == 1:
			dst = append(append(dst, resultSaved), result.ID[:]...)
		default:
			stamp := result.Stamp
			dst = append(append(dst, byte(flag(len(result.Warnings) > 0, resultWarned))), result.ID[:]...)
			dst = binary.AppendVarint(dst, int64(stamp.Era-last.Era))
			dst = binary.AppendVarint(dst, int64(stamp.Earliest-last.Earliest))
			dst, last = binary.AppendVarint(dst, int64(stamp.Latest-last.Latest)), stamp
			dst = appendWarnings(dst, result.Warnings, numbers)
		}
	}
	return dst
}

func appendWarnings(dst []byte, warnings []string, numbers map[string]uint64) []byte {
	if len(warnings) > 0 {
		dst = binary.AppendUvarint(dst, uint64(len(warnings)))
	}
	for _, warning := range warnings {
		if dst = binary.AppendUvarint(dst, numbers[warning]); numbers[warning] == 0 {
			dst, numbers[warning] = appendText(dst, warning), uint64(len(numbers)+1)
		}
	}
	return dst
}

// ReadReceipt reads a receipt in the compact encoding.
func ReadReceipt(body []byte) (*Receipt, error) {
	const shortestResult = 3
	c, err := openCursor(body, CompactVersion)
	if err != nil {
		return nil, err
	}
	// Devices keep the token, which must not keep the whole answer alive.
	r := &Receipt{TimeToken: string(c.bytes())}
	n := c.count(shortestResult)
	if n > MaxRows {
		return nil, errCompact
	}
	r.Results = make([]Result, n)
	for i := range r.Results {
		c.result(&r.Results[i])
	}
	return r, c.end(true)
}

func (c *cursor) result(r *Result) {
	kind := c.byte()
	if kind != resultSaved && kind != resultWarned {
		*r = Result{Error: c.text(), Retry: kind == resultRetry}
		c.bad = c.bad || kind > resultWarned || r.Saved()
		return
	}
	if c.id(&r.ID); c.version == 1 {
		return
	}
	c.stamp.Era += record.Era(c.varint())
	c.stamp.Earliest += int32(c.varint())
	c.stamp.Latest += int32(c.varint())
	if r.Stamp = c.stamp; kind == resultSaved {
		return
	}
	for range c.count(1) {
		number := c.uvarint()
		if number == 0 {
			c.warnings = append(c.warnings, c.text())
			number = uint64(len(c.warnings))
		}
		if c.bad = c.bad || number > uint64(len(c.warnings)); c.bad {
			return
		}
		r.Warnings = append(r.Warnings, c.warnings[number-1])
	}
}
