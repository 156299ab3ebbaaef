package drill

import (
	"runtime"

	"example.org/entente/internal/testkit/drill/chaos"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/drill/histogram"
	"example.org/entente/internal/testkit/storm"
)

// A Report is the outcome of a drill. internal/testkit/drill/README.md defines each figure.
type Report struct {
	OK       bool     `json:"ok"`
	Problems []string `json:"problems,omitempty"`
	Kept     string   `json:"kept,omitempty"` // the folder of a drill that failed

	// These repeat the first merge.
	MergeSeconds         float64 `json:"merge_seconds"`
	PictureSeconds       float64 `json:"picture_seconds"`
	UrgentPictureSeconds float64 `json:"urgent_picture_seconds"`
	Observations         int64   `json:"observations"`
	LinkBytes            int64   `json:"link_bytes"`
	WriteP99MS           float64 `json:"write_p99_ms"`
	ReadP99MS            float64 `json:"read_p99_ms"`
	StoreCPUSeconds      float64 `json:"store_cpu_seconds"`
	StorePeakMemory      int64   `json:"store_peak_memory"`

	Setting
	Cores   int            `json:"cores"`
	Storm   Storm          `json:"storm"`
	Merges  []*Merge       `json:"merges"`
	Earlier []*Merge       `json:"earlier_merges,omitempty"` // of the storms before the last, unchecked
	Faults  *chaos.Summary `json:"faults,omitempty"`

	IdleKbits      float64  `json:"idle_kbit_per_second,omitempty"`
	RestartSeconds float64  `json:"restart_seconds,omitempty"`
	TreatySeconds  float64  `json:"treaty_seconds,omitempty"`
	TreatyRead     *Latency `json:"treaty_read,omitempty"`
	BurstPerSecond float64  `json:"burst_per_second,omitempty"`

	RestartListSeconds float64 `json:"restart_list_seconds,omitempty"`
}

// Setting is what the storm and the networks were.
type Setting struct {
	Scale      float64       `json:"scale"`
	Seed       uint64        `json:"seed"`
	Workload   storm.Variant `json:"workload"`
	Networks   []string      `json:"networks"`
	Hubs       int           `json:"hubs,omitempty"`
	Stores     int           `json:"stores"`
	Gateways   int           `json:"gateways"`
	FieldNodes int           `json:"field_nodes"`
	Things     int           `json:"things"`
	Machines   int           `json:"machines"`
}

// Storm is how the time before link-up went.
type Storm struct {
	Observations    int64   `json:"observations"`
	DuringCut       int64   `json:"during_cut"`
	IngestSeconds   float64 `json:"ingest_seconds"`
	PackWaitSeconds float64 `json:"pack_wait_seconds"`
	StoreCPUSeconds float64 `json:"saving_cpu_seconds"` // of all stores, until all was packed

	RebalanceSeconds float64 `json:"rebalance_seconds,omitempty"`
	Phases           []Phase `json:"phases,omitempty"`
}

// A Merge is one timed merge and its check. Memory and disk are the largest of any node, in bytes.
type Merge struct {
	Link          string   `json:"link"`
	LinksUp       int      `json:"links"`
	Trouble       []string `json:"trouble,omitempty"`
	Seconds       float64  `json:"seconds"`
	ImportSeconds float64  `json:"import_seconds"`
	MedianSeconds float64  `json:"median_import_seconds"`
	UrgentSeconds float64  `json:"urgent_seconds"`
	LinkBytes     int64    `json:"link_bytes"`
	WireSeconds   float64  `json:"wire_seconds,omitempty"`

	UrgentPictureSeconds float64 `json:"urgent_picture_seconds"`
	PictureSeconds       float64 `json:"picture_seconds"`
	PictureBytes         int64   `json:"picture_link_bytes"`   // the part of LinkBytes until then
	SummaryBytes         int64   `json:"summary_bytes"`        // the part that stores fetched as summaries and patches
	LastThing            string  `json:"last_thing,omitempty"` // whose answer held a picture's time back
	PictureWireSeconds   float64 `json:"picture_wire_seconds,omitempty"`

	Phases       []Phase  `json:"phases,omitempty"`
	EarlySeconds float64  `json:"early_seconds,omitempty"` // until all but the late networks had imported each other's reports
	Returns      []Return `json:"returns,omitempty"`

	LastStores  []Finisher `json:"last_stores,omitempty"` // to finish importing, the last first
	MedianStore *Finisher  `json:"median_store,omitempty"`

	Write     Latency  `json:"write"`
	Read      Latency  `json:"read"`
	Crossing  Latency  `json:"crossing"`
	SoakWrite *Latency `json:"soak_write,omitempty"`
	SoakRead  *Latency `json:"soak_read,omitempty"`
	Moves     []Move   `json:"moves,omitempty"`

	StoreCPUSeconds   float64 `json:"store_cpu_seconds"`
	GatewayCPUSeconds float64 `json:"gateway_cpu_seconds"`
	StoreMemory       int64   `json:"store_memory"`
	StorePeakMemory   int64   `json:"store_peak_memory"`
	GatewayPeakMemory int64   `json:"gateway_peak_memory"`
	StoreDisk         int64   `json:"store_disk"`

	Check Check `json:"check"`
}

// Latency sums up calls of one kind.
type Latency struct {
	Calls      int64   `json:"calls"`
	Errors     int64   `json:"errors"`
	NotFound   int64   `json:"not_found,omitempty"`
	FirstError string  `json:"first_error,omitempty"`
	P50MS      float64 `json:"p50_ms"`
	P99MS      float64 `json:"p99_ms"`
	SlowestMS  float64 `json:"slowest_ms"`
}

func latencyOf(l fleet.Latencies) Latency {
	ms := func(q float64) float64 { return float64(l.Quantile(q)) / 1000 }
	return Latency{l.Count, l.Errors, l.NotFound, l.FirstError, ms(0.5), ms(0.99), ms(1)}
}

// Check is what the checker went through, and what it measured on the way.
type Check struct {
	Seconds       float64 `json:"seconds"`
	Observations  int64   `json:"observations"`
	Facts         int64   `json:"facts"`
	PictureDigest string  `json:"picture_digest"`
	Modelled      int64   `json:"modelled_facts"`
	OrderClaims   int64   `json:"order_claims"`
	Eras          int     `json:"eras"`

	Glimpsed check.GlimpseFigures `json:"early_facts"`

	// Records that stores took from other networks, and how many of those their
	// network had taken already. Both are left out if a store may have restarted.
	Fetched   int64 `json:"fetched,omitempty"`
	Redundant int64 `json:"redundant,omitempty"`

	Covered   Widths `json:"widths_in_coverage"`
	Uncovered Widths `json:"widths_out_of_coverage"`
	Unbounded int64  `json:"unbounded_intervals"`

	Pairs               int64 `json:"pairs"`
	MisorderedByDevices int64 `json:"pairs_misordered_by_devices"`

	StatusFacts  int64   `json:"sampled_status_facts"`
	Contested    float64 `json:"contested_share"`
	SettledWrong float64 `json:"settled_wrong_share"`
	NewestWrong  float64 `json:"newest_timestamp_wrong_share"`
	Escalated    float64 `json:"escalated_share"`   // queued, for any reason
	FalseClear   float64 `json:"false_clear_share"` // truly a hazard, shown as none, and in no queue

	NumberFacts     int64   `json:"number_facts"`
	NumberEscalated float64 `json:"number_escalated_share"`
}

// Widths sums up the widths of intervals.
type Widths struct {
	Count  int64   `json:"count"`
	P50    float64 `json:"p50_seconds"`
	P99    float64 `json:"p99_seconds"`
	Widest float64 `json:"widest_seconds"`
}

func widthsOf(h histogram.Histogram) Widths {
	seconds := func(q float64) float64 { return float64(h.Quantile(q)) / 1000 }
	return Widths{h.Count, seconds(0.5), seconds(0.99), seconds(1)}
}

func share(part, whole int64) float64 { return float64(part) / float64(max(whole, 1)) }

func (c *Check) take(f *check.Figures) {
	c.Covered, c.Uncovered, c.Unbounded = widthsOf(f.Covered), widthsOf(f.Uncovered), f.Unbounded
	c.Pairs, c.MisorderedByDevices, c.StatusFacts = f.Pairs, f.MisorderedByDevices, f.StatusFacts
	c.Contested, c.SettledWrong, c.NewestWrong =
		share(f.Contested, f.StatusFacts), share(f.SettledWrong, f.StatusFacts), share(f.NewestWrong, f.StatusFacts)
	c.Escalated, c.FalseClear = share(f.Escalated, f.StatusFacts), share(f.FalseClear, f.StatusFacts)
	c.NumberFacts, c.NumberEscalated = f.NumberFacts, share(f.NumbersEscalated, f.NumberFacts)
}

func newReport(o *Options) *Report {
	return &Report{Cores: runtime.NumCPU(), Setting: Setting{
		Scale: o.Scale, Seed: o.Seed, Workload: o.Workload, Networks: o.Networks, Hubs: o.Hubs, Stores: o.Stores, Gateways: o.Gateways,
		FieldNodes: o.fieldNodes(), Things: o.workload(0).Things, Machines: max(1, len(o.Hosts)),
	}}
}

func (r *Report) finish() {
	r.OK, r.Observations = len(r.Problems) == 0, r.Storm.Observations
	if len(r.Merges) > 0 {
		m := r.Merges[0]
		r.MergeSeconds, r.LinkBytes, r.WriteP99MS, r.ReadP99MS = m.Seconds, m.LinkBytes, m.Write.P99MS, m.Read.P99MS
		r.PictureSeconds, r.UrgentPictureSeconds = m.PictureSeconds, m.UrgentPictureSeconds
		r.StoreCPUSeconds, r.StorePeakMemory = m.StoreCPUSeconds, m.StorePeakMemory
	}
}
