package apitypes

import "time"

// MaxEnrolments is the most enrolments that one request may hold.
const MaxEnrolments = 10_000

// An Enrolment is a source or reader, and the standing that its network gives it.
type Enrolment struct {
	Name      string `json:"name"`
	Authority string `json:"authority,omitempty" doc:"Whom a source reports for. Required for a source."`
	Level     string `json:"level,omitempty" doc:"One of the network's own levels. Required for a source."`
	Role      string `json:"role,omitempty" enum:"source,crew,officer,relay,reader,map" doc:"The default is source. A crew is a source that may also list the names and places of things. An officer is a source that may also read. A relay reads, and only retells. A map reads only /v1/map."`
	Unmapped  bool   `json:"allow_unmapped,omitempty" doc:"The level is meant, although the treaty does not map it. Its reports weigh nothing until a treaty does."`
	Lasts     int64  `json:"lasts_seconds,omitempty" doc:"The token expires after so long, by the network's time. The default is never. Not for a one-time code."`
}

// Enrolling is a request to enrol one.
type Enrolling struct {
	Enrolment
	Request string `json:"request,omitempty" doc:"Any random text, the same in each retry. An officer's token is given again only for the same text."`
}

// Enrolments is a request to enrol many at once.
type Enrolments struct {
	Sources []Enrolment `json:"sources"`
	Request string      `json:"request,omitempty" doc:"Any random text, the same in each retry, so that an officer's token is given again, and a slow first try does not void the codes of the second."`
}

// Enrolled is the answer to one enrolment: a token or an error.
type Enrolled struct {
	Name  string `json:"name"`
	Token string `json:"token,omitempty"`
	Error string `json:"error,omitempty"`
}

// EnrolledList is the answer to Enrolments.
type EnrolledList struct {
	Results []Enrolled `json:"results" doc:"One for each enrolment, in order."`
}

// A Source is an enrolment as the network holds it.
type Source struct {
	Name      string `json:"name"`
	Role      string `json:"role" doc:"Empty for a name that was revoked or retired after a loss of data, and whose enrolment was not found."`
	Authority string `json:"authority,omitempty"`
	Level     string `json:"level,omitempty"`
	Revoked   bool   `json:"revoked,omitempty"`
	Retired   bool   `json:"retired,omitempty" doc:"Its tokens have ended, and its reports keep their weight."`
	Clash     bool   `json:"clash,omitempty" doc:"The name has several standings, each of which is listed. Enrol it again, or revoke it."`

	CodeUnused bool `json:"code_unused,omitempty" doc:"No device has redeemed the name's newest one-time code."`
}

// A SourcePage is some of a network's sources, in order of name.
type SourcePage struct {
	Sources []Source `json:"sources"`
	Next    string   `json:"next,omitempty" doc:"Pass it as after for the next page. Absent on the last."`
}

// A Revocation names the source or reader to revoke.
type Revocation struct {
	Name     string `json:"name"`
	Disclose bool   `json:"disclose,omitempty" doc:"Tell partners the name although this network holds no shareable report of it, as when a stolen key has forged some."`
}

// A Retirement names the source or reader to retire.
type Retirement struct {
	Name string `json:"name"`
}

// A Member is the holder of a token.
type Member struct {
	Network string `json:"network"`
	Source
	EndsIn *int64 `json:"ends_in_seconds,omitempty" doc:"How long the token still lasts. Absent if it never expires."`
}

// A Code is the answer to one enrolment by code: a one-time code or an error.
type Code struct {
	Name  string `json:"name"`
	Code  string `json:"code,omitempty"`
	Error string `json:"error,omitempty"`
}

// Codes is the answer to Enrolments, when devices are to fetch their own tokens.
type Codes struct {
	Results []Code `json:"results" doc:"One for each enrolment, in order."`
}

// A Redemption trades a one-time code for a token.
type Redemption struct {
	Code   string `json:"code"`
	Secret string `json:"secret" doc:"At least 16 random characters that the device chose and kept. With the same secret it may ask again, should the answer be lost."`
}

// A Vocabulary is the treaty in force, from which a device learns which values warn of danger.
type Vocabulary struct {
	Digest  string    `json:"digest" doc:"Empty before there is a treaty."`
	Treaty  string    `json:"treaty,omitempty" doc:"Its text, unless the caller has it."`
	Choices []Choices `json:"choices,omitempty" doc:"What to offer a person who reports, unless the caller has this treaty."`
}

// Time is a reading of a network's own timeline.
type Time struct {
	Token    string    `json:"token" doc:"Send it as time_token with observations made after it arrived."`
	Earliest time.Time `json:"earliest"`
	Latest   time.Time `json:"latest"`
	Era      string    `json:"era" doc:"The era of earliest and latest. Compare times only within one era of one network."`
	Slip     int64     `json:"slip_seconds,omitempty" doc:"How far the stores' wall clocks were last found to be ahead of these times."`
}
