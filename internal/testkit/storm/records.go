package storm

import (
	"fmt"
	"math"
	"slices"

	"example.org/entente/internal/model/record"
)

// Start is the Unix time in milliseconds at which the cut begins: 2027-01-01T00:00:00Z.
const Start = 1798761600000

// A Stamper stands in for a network's write path, for benchmarks and tests that
// need a storm's records without running a network.
type Stamper struct {
	Workload
	Name string // of the network

	// UploadEveryMS is the mean time for which a source holds its reports. With 0
	// it sends each at once, and stamps are about a second wide.
	UploadEveryMS int64
}

// Records yields the records about the things that keep accepts, in true time order.
func (s Stamper) Records(keep func(thing string) bool, yield func(record.Record)) {
	names, tellers := make([]string, s.Things), make([]*record.Teller, s.Sources)
	for i := range names {
		if name := s.ThingName(i); keep(name) {
			names[i] = name
		}
	}
	for i := range tellers {
		boot := fmt.Sprintf("%08x", uint32(mix(s.Seed, 14, uint64(s.Network), uint64(i))))
		tellers[i] = record.Intern(s.Name, s.SourceName(i), boot, s.Name+"-county", fmt.Sprint("level-", s.Level(i)))
	}
	for o := range s.Each {
		if names[o.Thing] == "" {
			continue
		}
		r := record.Record{
			Thing: names[o.Thing], Attribute: o.Attribute, Teller: tellers[o.Source], Seq: o.Seq, Value: s.Value(o),
			ObservedAt: (Start + o.DeviceMS) * 1000, Stamp: s.stamp(o), Confidence: uint8(o.Confidence),
		}
		if o.Note != "" || o.Bulletin != "" {
			r.Extra = &record.Extra{Note: o.Note, Bulletin: o.Bulletin}
		}
		yield(r)
	}
}

// Partition returns one partition's records in canonical order.
func (s Stamper) Partition(p record.Partition) []record.Record {
	var records []record.Record
	s.Records(func(thing string) bool { return record.PartitionOf(thing) == p },
		func(r record.Record) { records = append(records, r) })
	slices.SortFunc(records, func(a, b record.Record) int { return record.Compare(&a, &b) })
	return records
}

// stamp brackets a report between its source's last upload and its next, and
// narrows the bracket by a device clock that may run 2% fast.
func (s Stamper) stamp(o *Observation) record.Stamp {
	tokenMS, sentMS := o.TrueMS-int64(mix(uint64(o.TrueMS))%30_000), o.UploadMS
	if s.UploadEveryMS > 0 {
		// Uploads are up to a tenth of the period late.
		upload := func(n int64) int64 {
			phase := int64(mix(s.Seed, 15, uint64(o.Source)) % uint64(s.UploadEveryMS))
			return (n-2)*s.UploadEveryMS + phase + int64(mix(s.Seed, 16, uint64(o.Source), uint64(n))%uint64(1+s.UploadEveryMS/10))
		}
		n := o.TrueMS / s.UploadEveryMS
		for upload(n+1) <= o.TrueMS {
			n++
		}
		tokenMS, sentMS = upload(n), max(upload(n+1), o.UploadMS)
	}
	arrivalMS := sentMS + 20 + int64(mix(uint64(sentMS))%300)
	passed := func(fromMS, toMS int64) float64 {
		return float64(s.DeviceClock(o.Source, toMS)-s.DeviceClock(o.Source, fromMS)) / 1.02
	}
	tick := float64(record.Tick.Milliseconds())
	return record.Stamp{
		Era:      record.Era(mix(s.Seed, 17, uint64(s.Network))),
		Earliest: int32(math.Floor((float64(tokenMS) + passed(tokenMS, o.TrueMS)) / tick)),
		Latest:   int32(math.Ceil((float64(arrivalMS) - passed(o.TrueMS, sentMS)) / tick)),
	}
}
