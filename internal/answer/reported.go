package answer

// SelfIssuer is the issuer of a feed whose witness is the source that loads it.
const SelfIssuer = "self"

// The notices of GET /v1/reported. A notice is a row that is no report, and has one
// of these as its note. All but the last give the issuer's newest bulletin on the fact.
const (
	ToldByCaller = "own"    // under the boot that was asked about
	ToldByPeer   = "peer"   // under that boot, by a source of as high a class
	ToldAside    = "aside"  // under another boot, by a source of as high a class
	ToldByLesser = "lesser" // under that boot, and no source of as high a class has told one

	// Contradicted says only that another witness has since said otherwise.
	Contradicted = "contradicted"
)
