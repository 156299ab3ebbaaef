package fleet

import "example.org/entente/internal/testkit/storm"

// drafts are one step's observations, by device, until they are made. A swarm can
// have tens of millions, so each keeps only what it does not share with others.
type drafts struct {
	byDevice [][]draft
	shapes   []storm.Observation // with a draft's own fields left out
	numbers  map[storm.Observation]int32
}

type draft struct {
	trueMS                    int64
	shape, thing, tenths, seq int32
}

func newDrafts(devices int) *drafts {
	return &drafts{byDevice: make([][]draft, devices), numbers: map[storm.Observation]int32{}}
}

func (d *drafts) add(device int, o *storm.Observation) {
	shape := storm.Observation{
		Attribute: o.Attribute, Word: o.Word, Numeric: o.Numeric, Confidence: o.Confidence, Note: o.Note, Bulletin: o.Bulletin,
	}
	number, known := d.numbers[shape]
	if !known {
		number, d.shapes = int32(len(d.shapes)), append(d.shapes, shape)
		if o.Note == "" && o.Bulletin == "" { // those seldom come again
			d.numbers[shape] = number
		}
	}
	d.byDevice[device] = append(d.byDevice[device], draft{o.TrueMS, number, int32(o.Thing), int32(o.Tenths), int32(o.Seq)})
}

// whole returns a source's observation, apart from its DeviceMS and UploadMS.
func (d *drafts) whole(source int, of draft) storm.Observation {
	o := d.shapes[of.shape]
	o.Source, o.TrueMS, o.Thing, o.Tenths, o.Seq = source, of.trueMS, int(of.thing), int64(of.tenths), uint64(of.seq)
	return o
}
