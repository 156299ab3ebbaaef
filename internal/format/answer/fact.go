// Package answer defines what reads return, under the names that the HTTP API
// uses. Stores and clients share these types, so it imports nothing of a store.
package answer

import (
	"encoding/json"
	"strings"
	"time"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// An Import is the last import point of another network.
type Import struct {
	AsOf *time.Time `json:"as_of" doc:"Everything that network saved before this time, on its own timeline, is reflected. Null if no such time is known, as before the first import."`
	Era  string     `json:"era,omitempty" doc:"The era of as_of. Compare times only within one era of one network."`
	Link string     `json:"link" doc:"up, down or paused."`

	Partial []string `json:"partial,omitempty" doc:"The kinds of thing of which these times now say nothing, since that network does not share them with this one, or has only just begun to."`

	Relayed bool `json:"relayed,omitempty" doc:"The link is down, but the network is in reach through another member, which passes its reports on."`
	Carried bool `json:"carried,omitempty" doc:"as_of came on a drive, with no crossing. Order between the two networks' reports is only as good as the crossings from before."`

	PictureAsOf   *time.Time `json:"picture_as_of" doc:"Statuses, values and ranks reflect everything that network saved before this time. It is as_of, unless the answer rests on a summary. Null if no such time is known."`
	UrgentAsOf    *time.Time `json:"urgent_as_of" doc:"picture_as_of, for the kinds of thing that the treaty calls urgent. It is never the earlier."`
	PictureEra    string     `json:"picture_era,omitempty" doc:"The era of picture_as_of and urgent_as_of."`
	Summary       bool       `json:"summary,omitempty" doc:"The answer rests on that network's signed summary, in place of records that are still crossing. Counts, digests and histories cover only records."`
	HistoryToCome int64      `json:"history_to_come,omitempty" doc:"How many of the records behind that summary have yet to arrive, in the partitions that were read."`

	// Left is the point that was reached in the era before, by which a store joins this answer to another.
	Left struct {
		Era record.Era
		MS  int64
	} `json:"-"`
}

// LinkState says in words how the network is reached.
func (i *Import) LinkState() string {
	if i.Relayed {
		return i.Link + " but relayed"
	}
	return i.Link
}

// Except says in words which kinds the point leaves out. It is empty, or begins with a space.
func (i *Import) Except() string {
	if len(i.Partial) == 0 {
		return ""
	}
	return " but for " + strings.Join(i.Partial, " and ")
}

// Freshness says how current an answer is, and under which policy it was made.
type Freshness struct {
	Imports       map[string]Import `json:"imports" doc:"The last import point of each other network."`
	PolicyVersion string            `json:"policy_version" doc:"A digest of the treaty, revocations and crossings that the answer rests on."`
	Stale         bool              `json:"stale,omitempty" doc:"No majority confirmed this answer, so it may lack saved observations."`
	Unconfirmed   bool              `json:"unconfirmed,omitempty" doc:"A store has restarted, and a replica that could show its disk to be old is away; or a loss is suspected. The answer may lack saved observations, so nothing in it is clear."`
	NotHeld       []string          `json:"not_held,omitempty" doc:"The kinds of thing that this network has declined. Other members' reports of them are not held, so none is clear, and no list or count of them is whole."`
	Loss          *Loss             `json:"loss,omitempty" doc:"The last time that this network lost data, if it ever has."`
	Known         *Known            `json:"known,omitempty" doc:"Only in an answer from the past."`
	Shareable     bool              `json:"shareable,omitempty" doc:"Only in an export: it is made for another network, so it may lack closures that are home-only."`
}

// A Key names a fact.
type Key struct {
	Thing     string `json:"thing"`
	Attribute string `json:"attribute"`
}

// A Point is a position in WGS 84 degrees.
type Point struct {
	Lon float64 `json:"lon"`
	Lat float64 `json:"lat"`
}

// ReasonTwin queues a fact while another, whose name is spelt alike, shows more danger.
const ReasonTwin = "twin"

// A Summary is a fact's verdict without its inputs.
type Summary struct {
	Key
	Name        string         `json:"name,omitempty" doc:"The thing's attribute name, as this network has it. Only in the queue, in a search, and in a list or tile that asks for names."`
	Status      string         `json:"status" doc:"settled, contested, hearsay or unknown."`
	Value       record.Value   `json:"value" doc:"For a contested fact, its most cautious value. Null when there is none."`
	Hazard      bool           `json:"hazard,omitempty" doc:"The treaty counts the value as a danger."`
	Unlisted    bool           `json:"unlisted,omitempty" doc:"The treaty gives the attribute hazards, and does not list the value, which may be one."`
	Clear       bool           `json:"clear,omitempty" doc:"The fact is settled on its all-clear value, such as open, is in no queue, and is neither overdue nor partial."`
	Due         *time.Time     `json:"due,omitempty" doc:"When the value needs a new report, or was said to end, on the timeline of the network that reported it. Absent if it never does."`
	Overdue     bool           `json:"overdue,omitempty" doc:"That time has passed, or no clock can tell that it has not. The value stands, but is not clear."`
	Partial     bool           `json:"partial,omitempty" doc:"Some member does not share this kind of thing with this network, so it may know of a hazard. The value stands, but is not clear."`
	Clearance   Clearance      `json:"-" cbor:"clearance,omitzero"` // from which SetAllClear and Qualify derive Clear
	Digest      uint64         `json:"-" cbor:"digest,omitempty"`   // only in a page of the queue: see QueueEntry.InputsDigest
	Rule        string         `json:"rule" doc:"The rule that decided."`
	Rank        int            `json:"rank,omitempty" doc:"How urgently an escalated fact needs a decision. Higher is more urgent."`
	Reasons     []string       `json:"reasons,omitempty" doc:"Why the fact is in the queue: contested, pending-ruling, unmapped, unreadable, unheard, repeated-hazard, unlisted-issuer, revoked, overdrawn, unknown-age, earlier-treaty, incomplete-summary, unsure-hazard, borrowed-weight, lapsed, withheld, twin or link."`
	Case        string         `json:"case,omitempty" doc:"Names an escalated fact, alike in every network."`
	Network     string         `json:"network,omitempty" doc:"The origin of the leading input: the weightiest that reports the value."`
	Authority   string         `json:"authority,omitempty" doc:"The authority of the leading input."`
	Source      string         `json:"source,omitempty" doc:"The source of the leading input."`
	Witness     string         `json:"witness,omitempty" doc:"The witness of the leading input, if it names one."`
	Boot        string         `json:"boot,omitempty" doc:"The boot of the leading input."`
	Seq         uint64         `json:"seq,omitempty" doc:"The seq of the leading input, unless that is 0."`
	ReportedBy  *time.Time     `json:"reported_by,omitempty" doc:"The leading input was made no later than this, on its own network's timeline."`
	ReportedEra string         `json:"reported_era,omitempty" doc:"The era of reported_by. Subtract it only from a time of that era: the gap between two eras may be of any length."`
	FromSummary bool           `json:"from_summary,omitempty" doc:"A partner's summary stands in for its reports on the fact, which are still to come."`
	InputCount  int            `json:"input_count" doc:"Lists and the change feed count at most eight repeats. A verdict that lists its inputs counts them all."`
	SameAs      []string       `json:"same_as,omitempty" doc:"The thing's other ids, on which the networks agree. Their reports count here too."`
	HomeOnly    bool           `json:"home_only,omitempty" doc:"An input or the position is home-only, so this may reveal it, and other networks may have another verdict."`
	Before      *State         `json:"before,omitempty" doc:"Only in an alert: what the fact said until its hazard began or ended."`
	Outside     bool           `json:"outside,omitempty" doc:"Only in the change feed and in an alert: the thing is not in the area that you follow, so forget this fact. It is never clear."`
	Again       bool           `json:"again,omitempty" doc:"Only in the change feed, with on: a store that did not count your changes knows of no report under this id since your cursor, so this alert may be an old one."`
	Position    *Point         `json:"position,omitempty" doc:"Where the thing is, or a point on its shape."`
	Geometry    geometry.Shape `json:"geometry,omitempty" doc:"The thing's line, area or parts, as GeoJSON. Lists leave it out."`
}

// A Verdict is a fact's summary and one page of its inputs. Those that count
// come first, by weight; the order is the same on every node.
type Verdict struct {
	Summary
	Sentence     string  `json:"sentence" doc:"What the fact is and why, in plain words."`
	Support      int64   `json:"support" doc:"The capped weight for the leading value."`
	Opposition   int64   `json:"opposition" doc:"The capped weight against it."`
	Inputs       []Input `json:"inputs"`
	InputsDigest string  `json:"inputs_digest" doc:"Covers the verdict and all its inputs. Pages with one digest belong together."`
	NextOffset   int     `json:"next_offset,omitempty" doc:"The offset of the next page of inputs. Absent on the last."`

	Texts    []Text    `json:"texts,omitempty" doc:"Each network's own value, if the rule is described. Show your network's."`
	Withheld *Withheld `json:"withheld,omitempty" doc:"Present while the fact is queued as withheld."`

	DueAt timeline.Instant `json:"-"` // Due, until the picture has compared it with the time of the read
}

// Withheld says what other networks make of a fact, for lack of its home-only reports.
type Withheld struct {
	Abroad record.Value `json:"abroad" doc:"The value without home-only reports, which is the less cautious."`
	Mark   string       `json:"-" cbor:"mark"` // the witness of an acknowledgement of it
}

// A Fact is the answer about one fact.
type Fact struct {
	Verdict
	Twins []Key  `json:"twins,omitempty" doc:"Other names that are held, and differ from this one only in spelling. Their reports do not count here."`
	Links []Pair `json:"links,omitempty" doc:"The other ids of which some network says that they are this thing, or are not."`
	Freshness
}

// A Thing is the answer about all facts of one thing, in order of attribute.
type Thing struct {
	Thing    string         `json:"thing"`
	Position *Point         `json:"position,omitempty"`
	Geometry geometry.Shape `json:"geometry,omitempty" doc:"Its line, area or parts, as GeoJSON."`
	Facts    []Verdict      `json:"facts"`
	Next     string         `json:"next,omitempty" doc:"The attribute after which more facts follow. Absent on the last page."`
	Twins    []Key          `json:"twins,omitempty" doc:"Other names that are held, and differ from this one only in spelling. Their reports do not count here."`
	Links    []Pair         `json:"links,omitempty" doc:"The other ids of which some network says that they are this thing, or are not."`
	Freshness
}

// Provenance says who made a report, when, and what it retells.
type Provenance struct {
	ID         record.ID       `json:"id" nullable:"true" doc:"Null for most inputs that come from a summary."`
	Network    string          `json:"network"`
	Authority  string          `json:"authority"`
	Source     string          `json:"source"`
	Level      string          `json:"level" doc:"The level that the source's own network gave it."`
	Witness    string          `json:"witness,omitempty" doc:"Who or what, behind the source, saw it: such as one MQTT topic."`
	Boot       string          `json:"boot"`
	Seq        uint64          `json:"seq"`
	ObservedAt *time.Time      `json:"observed_at,omitempty" doc:"What the device's own clock read. It decides nothing."`
	Earliest   *time.Time      `json:"earliest" doc:"On the origin network's timeline. Null when unbounded."`
	Latest     *time.Time      `json:"latest" doc:"On the origin network's timeline. Null when unbounded."`
	Era        string          `json:"era" doc:"The era of earliest and latest. Compare times only within one era of one network."`
	Until      *time.Time      `json:"until,omitempty" doc:"The end that the report states for its value."`
	Confidence uint8           `json:"confidence,omitempty"`
	Doubt      bool            `json:"doubt,omitempty" doc:"Its sender could not tell whether this is the newest word, so it has no weight."`
	Withdrawn  bool            `json:"withdrawn,omitempty"`
	HomeOnly   bool            `json:"home_only,omitempty"`
	Repeats    json.RawMessage `json:"repeats,omitempty"`
	Cites      json.RawMessage `json:"cites,omitempty"`
	Bulletin   string          `json:"bulletin,omitempty"`
	Ruling     *Ruling         `json:"ruling,omitempty"`
	Flags      []string        `json:"flags,omitempty" doc:"What is odd about the report, such as twin: another report has its source, boot and seq."`
}

// A Ruling names the inputs that someone weighed to settle a fact.
type Ruling struct {
	Weighed []record.ID `json:"weighed"`
	Lasts   int64       `json:"lasts_seconds,omitempty" doc:"The ruling ends this long after it was made, once a later report shows that time to have passed."`
	Treaty  int         `json:"treaty_version,omitempty" doc:"The treaty under which it was made. It is stated only where an earlier one needed more networks to agree, or had taken away its author's power."`
}

// An Input is a claim on a fact, and the part that it played in the verdict.
type Input struct {
	Thing string `json:"thing" doc:"The id under which it was reported."`
	Provenance
	Value  *record.Value `json:"value,omitempty"`
	Hazard bool          `json:"hazard,omitempty" doc:"The treaty counts the value as a danger."`
	Class  string        `json:"class" doc:"The treaty's class for the level. Empty when it has none."`
	Weight int64         `json:"weight"`
	Role   string        `json:"role"`

	FromSummary bool `json:"from_summary,omitempty" doc:"It is an entry of its network's summary: it has no boot, seq or observed_at, and its bounds may be rounded outward."`

	Aligned *Interval `json:"aligned,omitempty" doc:"When it was made on the timeline of the fact's first input, as far as the crossings prove. Absent if that is its own."`
}

// An Interval holds the true time of a report.
type Interval struct {
	Earliest *time.Time `json:"earliest" doc:"Null when unbounded."`
	Latest   *time.Time `json:"latest" doc:"Null when unbounded."`
}
