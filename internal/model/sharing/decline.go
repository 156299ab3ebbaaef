package sharing

import (
	"maps"
	"slices"
	"strconv"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/mvregister"
	"example.org/entente/internal/model/record"
)

// A Decline is one edit of whether a network does without the others' reports of a kind.
type Decline struct {
	mvregister.Edit
	Kind     string `json:"kind"`
	Declined bool   `json:"declined,omitempty"`
}

// Check says why an edit is malformed.
func (d *Decline) Check() error { return (&Rule{Edit: d.Edit, Kind: d.Kind}).Check() }

// Optional is the kinds that a member may decline, and has been able to.
type Optional struct {
	Now []string // in the treaty in force, sorted
	// Until has each kind that only an earlier treaty lists, with the last version that does.
	Until map[string]int
	// Elsewhere means that a treaty which home has left for an unrelated one listed some. Its present partners
	// cannot tell their lanes from those of a rule that has yet to reach them, so those are mixed, and need copies.
	Elsewhere bool
}

func (o Optional) ever(kind string) bool { return slices.Contains(o.Now, kind) || o.Until[kind] > 0 }

// Optional returns, sorted, the kinds that a member may decline.
func (r *Rules) Optional() []string {
	if r == nil {
		return nil
	}
	return r.signed.Optional.Now
}

func (r *Rules) declineEdits(network, kind string) []*Decline {
	if r == nil {
		return nil
	}
	return mvregister.Standing(slices.DeleteFunc(slices.Clone(r.signed.Declines[network]), func(d *Decline) bool { return d.Kind != kind }))
}

// NextDecline returns the edit that replaces a network's for a kind.
func (r *Rules) NextDecline(network, kind string, declined bool) *Decline {
	return &Decline{mvregister.Replace(r.declineEdits(network, kind)), kind, declined}
}

// deriveDeclines lets a kind be declined only if every edit that stands says so.
func (r *Rules) deriveDeclines() {
	r.declined, r.takenUp = map[string][]string{}, map[string]map[string][]string{}
	for network, edits := range r.signed.Declines {
		r.takenUp[network] = map[string][]string{}
		for _, kind := range slices.AppendSeq(slices.Clone(r.Optional()), maps.Keys(r.signed.Optional.Until)) {
			standing := r.declineEdits(network, kind)
			switch {
			case !slices.ContainsFunc(edits, func(d *Decline) bool { return d.Kind == kind && d.Declined }):
			case slices.Contains(r.Optional(), kind) && !slices.ContainsFunc(standing, func(d *Decline) bool { return !d.Declined }):
				r.declined[network] = append(r.declined[network], kind)
			default:
				words := []string{"taken up"}
				for _, d := range standing {
					if words = append(words, d.Nonce); d.Declined { // so it is a treaty that has ended it
						words = append(words, strconv.Itoa(r.signed.Optional.Until[kind]))
					}
				}
				r.takenUp[network][kind] = words
			}
		}
	}
}

// Declined returns, sorted, the kinds of which a network holds no other's reports for itself. The caller must not change them.
func (r *Rules) Declined(network string) []string {
	if r == nil {
		return nil
	}
	return r.declined[network]
}

// HasDeclined reports whether a network has declined a kind, in any spelling.
func (r *Rules) HasDeclined(network, kind string) bool { return hasKind(r.Declined(network), kind) }

// IsOptional reports whether a log is the lane of a kind that a member may decline.
func (r *Rules) IsOptional(log frontier.Log) bool {
	return log.Lane.Kind() >= 0 && hasKind(r.Optional(), r.KindOfLane(log))
}

// KindOfLane returns the one kind that a log holds, or "" if it is not known to be the lane of one.
func (r *Rules) KindOfLane(log frontier.Log) string {
	if n := log.Lane.Kind(); n >= 0 {
		if apart := r.Stated(Writer{log.Origin, log.Life}); n < len(apart) {
			return apart[n]
		}
	}
	return ""
}

// Declines reports whether a log is another network's lane of a kind that a reader has declined.
func (r *Rules) Declines(reader string, log frontier.Log) bool {
	return log.Origin != reader && log.Lane.Kind() >= 0 && r.HasDeclined(reader, r.KindOfLane(log))
}

// A Stream is one origin's reports of one kind.
type Stream struct {
	_            struct{} `cbor:",toarray"`
	Origin, Kind string
}

// IsAmong reports whether a log is the lane of one of some streams.
func (r *Rules) IsAmong(streams []Stream, log frontier.Log) bool {
	return log.Lane.Kind() >= 0 && slices.ContainsFunc(streams, func(s Stream) bool { return s.Origin == log.Origin && sameKind(s.Kind, r.KindOfLane(log)) })
}

// markDeclines adds to a network's marks the kinds that it has declined, or has yet to catch up with since.
func (r *Rules) markDeclines(home string, marks Marks) {
	for _, kind := range slices.AppendSeq(slices.Clone(r.Declined(home)), maps.Keys(r.takenUp[home])) {
		mark := marks[record.FoldName(kind)]
		mark.Ruled, mark.NotHeld = true, slices.Contains(r.Declined(home), kind)
		mark.Partial = mark.Partial || mark.NotHeld || slices.ContainsFunc(r.signed.Networks, func(origin string) bool { return slices.Contains(r.Partial(origin, home), kind) })
		marks[record.FoldName(kind)] = mark
	}
}
