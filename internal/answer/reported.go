package answer

import "time"

// ImportBoot starts the boot under which an import reports. The feed's name follows it.
const ImportBoot = "import:"

// SelfIssuer is the issuer of a feed whose witness is the source that loads it.
const SelfIssuer = "self"

// The notices of GET /v1/reported. A notice is a row that is no report, and has one
// of these as its note. The first four give the issuer's newest bulletin on the fact.
const (
	ToldByCaller = "own"    // under the boot that was asked about
	ToldByPeer   = "peer"   // under that boot, by a source of as high a class
	ToldAside    = "aside"  // under another boot, by a source of as high a class
	ToldByLesser = "lesser" // under that boot, and no source of as high a class has told one

	// For SelfIssuer: the newest report under that import's boot by another source of the caller's authority.
	ToldByColleague = "colleague"
	ToldByJunior    = "junior" // who is of a lower class

	// Contradicted says only that another witness has since said otherwise.
	Contradicted = "contradicted"
)

// A Snapshot names a feed, and perhaps a snapshot of it that the caller has loaded.
type Snapshot struct {
	Boot   string    `json:"boot"`
	Issuer string    `json:"issuer" doc:"The start of the feed's bulletins, or self."`
	AsOf   time.Time `json:"as_of,omitzero" doc:"When the snapshot was true. Without it, the call only asks."`
}

// Snapshots says how new a snapshot of a feed has been loaded in this network.
type Snapshots struct {
	Feed       time.Time `json:"feed,omitzero" doc:"By the caller or, for an outside issuer, by any source of as high a class."`
	Colleagues time.Time `json:"colleagues,omitzero" doc:"For self: by other sources of the caller's authority, of as high a class."`
}
