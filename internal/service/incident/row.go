package incident

import (
	"encoding/json"
	"strconv"
	"strings"
	"unicode/utf8"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A row is one report. An optional column is null where its field is zero. docs/record.md describes each.
type row struct {
	ID        string   `parquet:"id,plain"`
	Thing     string   `parquet:"thing,dict"`
	Attribute string   `parquet:"attribute,dict"`
	Type      string   `parquet:"type,dict"`
	Value     *string  `parquet:"value,optional,dict"`
	Number    *float64 `parquet:"number,optional"`
	Hazard    bool     `parquet:"hazard"`

	Earliest       int64 `parquet:"earliest,optional,timestamp(millisecond)"`
	Latest         int64 `parquet:"latest,optional,timestamp(millisecond)"`
	SurelyInPeriod bool  `parquet:"surely_in_period"`
	SurelyInArea   bool  `parquet:"surely_in_area"`

	Network   string `parquet:"network,dict"`
	Authority string `parquet:"authority,dict"`
	Level     string `parquet:"level,dict"`
	Source    string `parquet:"source,dict"`
	Witness   string `parquet:"witness,optional,dict"`
	Boot      string `parquet:"boot,dict"`
	Seq       uint64 `parquet:"seq"`

	OriginEra      string `parquet:"origin_era,dict"`
	OriginEarliest int64  `parquet:"origin_earliest,optional,timestamp(millisecond)"`
	OriginLatest   int64  `parquet:"origin_latest,optional,timestamp(millisecond)"`
	ObservedAt     int64  `parquet:"observed_at,optional,timestamp(microsecond)"`
	Until          int64  `parquet:"until,optional,timestamp(millisecond)"`

	Confidence int32  `parquet:"confidence,optional"`
	Doubt      bool   `parquet:"doubt"`
	Backdated  bool   `parquet:"backdated"`
	HomeOnly   bool   `parquet:"home_only"`
	Note       string `parquet:"note,optional"`
	Location   string `parquet:"location,optional"`
	Bulletin   string `parquet:"bulletin,optional"`
	Repeats    string `parquet:"repeats,optional"`
	Cites      string `parquet:"cites,optional"`
	Ruling     string `parquet:"ruling,optional"`
}

var types = [...]string{record.Text: "text", record.Number: "number", record.Bool: "boolean", record.Withdrawn: "withdrawn"}

// rowOf says what GET /v1/observations does.
func rowOf(r *record.Record, rule *treaty.Rule) row {
	o := answer.ObservationOf(r)
	x := row{
		ID: o.ID.String(), Thing: text(o.Thing), Attribute: text(o.Attribute), Type: "unreadable", Hazard: rule.Sense(r.Value) == treaty.Hazard,
		Network: o.Network, Authority: text(o.Authority), Level: text(o.Level), Source: text(o.Source), Witness: text(o.Witness), Boot: text(o.Boot), Seq: o.Seq,
		OriginEra: o.Era, Confidence: int32(o.Confidence), Doubt: o.Doubt, Backdated: record.IsBackdated(r.Confidence), HomeOnly: o.HomeOnly,
		Note: text(o.Note), Location: text(string(o.Location)), Bulletin: text(o.Bulletin), Repeats: text(string(o.Repeats)), Cites: text(string(o.Cites)),
	}
	if r.Value.Kind <= record.Withdrawn && (r.Extra == nil || r.Extra.Unknown == "") {
		x.Type = types[r.Value.Kind]
	}
	if o.Value != nil {
		x.Value = new(text(o.Value.String()))
	}
	if r.Value.Kind == record.Number {
		if number, err := strconv.ParseFloat(*x.Value, 64); err == nil {
			x.Number = &number
		}
	}
	x.OriginEarliest, x.OriginLatest = labels(r.Stamp)
	if o.ObservedAt != nil {
		x.ObservedAt = o.ObservedAt.UnixMicro()
	}
	if o.Until != nil {
		x.Until = o.Until.UnixMilli()
	}
	if o.Ruling != nil {
		ruling, _ := json.Marshal(o.Ruling) // plain data always encodes
		x.Ruling = string(ruling)
	}
	return x
}

// text mends what is not UTF-8, as a partner's record may be. A reader of Parquet would refuse the whole file for it.
func text(s string) string {
	if utf8.ValidString(s) {
		return s
	}
	return strings.ToValidUTF8(s, string(utf8.RuneError))
}
