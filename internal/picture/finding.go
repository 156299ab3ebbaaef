package picture

import (
	"cmp"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"entente/internal/answer"
	"entente/internal/verdict"
)

// A finding is a verdict, and what the picture notes about its inputs.
type finding struct {
	verdict.Verdict
	hash        uint64 // of the fact, the verdict and its inputs; zero with no claims
	inputs      uint32
	lead        uint32 // a teller, or none
	reportedBy  uint32
	leadSeq     uint64
	authorities uint64
	spot        spot
	spansEras   bool
	homeOnly    bool // some claim is
}

// weigh judges a fact. The finding's Inputs are valid until the bench judges again.
func (b *bench) weigh(policy *verdict.Policy, d docket) finding {
	f := finding{lead: none}
	if d.from == d.to {
		return f
	}
	f.Verdict = b.decide(policy, d)
	claims, details := b.claims[d.from:d.to], b.details[d.from:d.to]
	lead, sum := -1, uint64(0)
	for i := range claims {
		c, detail, in := &claims[i], &details[i], &f.Inputs[i]
		f.spansEras = f.spansEras || c.Stamp.Era != claims[0].Stamp.Era || c.Teller.Network != claims[0].Teller.Network
		f.homeOnly = f.homeOnly || detail.homeOnly
		if !in.Role.IsInput() {
			continue
		}
		detail.hash = b.hashInput(c, detail, in)
		sum += detail.hash
		f.inputs++
		f.authorities |= b.authorityBit(c.Teller)
		if lead < 0 || billingOf(in) <= billingOf(&f.Inputs[lead]) && b.compareInputs(&f, d, i, lead) < 0 {
			lead = i
		}
		if d.located && detail.extra != 0 && in.Weight > 0 {
			if at := b.extras[detail.extra-1].point; at != (point{}) {
				f.spot = better(f.spot, spot{in.Weight, labelMS(c.Stamp), at})
			}
		}
	}
	if lead >= 0 && f.Status != verdict.Unknown {
		f.lead, f.reportedBy = claims[lead].Teller.Index, uint32((labelMS(claims[lead].Stamp)+999)/1000)
		f.leadSeq = claims[lead].Seq
	}
	f.hash = b.hashVerdict(d.key, &f.Verdict, sum)
	return f
}

// billing ranks roles for display: what decided the fact, then what was weighed,
// then what needs attention, then the rest.
var billing = func() (rank [256]uint8) {
	first := [...]verdict.Role{
		verdict.RoleRuling, verdict.RoleSupports, verdict.RoleOpposes, verdict.RoleReopened, verdict.RolePending,
		verdict.RoleUnmapped, verdict.RoleUnreadable, verdict.RoleRepeat, verdict.RoleWithdrawal, verdict.RoleSetAside,
	}
	for role := range rank {
		rank[role] = uint8(len(first) + role%128)
	}
	for i, role := range first {
		rank[role] = uint8(i)
	}
	return rank
}()

func billingOf(in *verdict.Input) uint8 {
	if in.Flags&verdict.ReadsLater != 0 {
		return billing[verdict.RoleWithdrawal]
	}
	return billing[in.Role]
}

// compareInputs gives the order in which a weighed fact's inputs are listed. It
// is the same on every node, and promises nothing about time.
func (b *bench) compareInputs(f *finding, d docket, i, j int) int {
	x, y := &f.Inputs[i], &f.Inputs[j]
	if c := cmp.Compare(billingOf(x), billingOf(y)); c != 0 {
		return c
	}
	if c := cmp.Compare(y.Weight, x.Weight); c != 0 {
		return c
	}
	xs, ys := b.claims[d.from+i].Stamp, b.claims[d.from+j].Stamp
	if xs.Era != ys.Era {
		return cmp.Compare(ys.Era, xs.Era)
	}
	return cmp.Or(cmp.Compare(ys.Latest, xs.Latest), cmp.Compare(b.details[d.from+i].hash, b.details[d.from+j].hash))
}

// hashInput covers a stamped observation and the part that it played.
func (b *bench) hashInput(c *verdict.Claim, d *detail, in *verdict.Input) uint64 {
	var buf [80]byte
	le := binary.LittleEndian
	le.PutUint64(buf[0:], c.Teller.Hash)
	le.PutUint64(buf[8:], c.Seq)
	le.PutUint64(buf[16:], d.value)
	le.PutUint64(buf[24:], uint64(c.Reading))
	le.PutUint64(buf[32:], uint64(c.Stamp.Era))
	le.PutUint64(buf[40:], uint64(uint32(c.Stamp.Earliest))<<32|uint64(uint32(c.Stamp.Latest)))
	le.PutUint64(buf[48:], uint64(uint16(c.Value.Exp))<<40|uint64(c.Value.Kind)<<32|uint64(c.Confidence)<<24|
		uint64(in.Role)<<16|uint64(uint8(in.Class))<<8|uint64(in.Flags))
	le.PutUint64(buf[56:], uint64(in.Weight))
	if d.homeOnly {
		buf[55] = 1
	}
	if d.extra == 0 {
		return xxh3.Hash(buf[:64])
	}
	copy(buf[64:], b.extras[d.extra-1].digest[:])
	return xxh3.Hash(buf[:])
}

// hashVerdict is never zero.
func (b *bench) hashVerdict(key answer.Key, v *verdict.Verdict, inputs uint64) uint64 {
	buf := b.buf[:0]
	for _, n := range [...]uint64{
		inputs, uint64(v.Value.Mant), uint64(len(key.Thing))<<32 | uint64(len(key.Attribute)),
		uint64(uint16(v.Value.Exp))<<40 | uint64(v.Rank)<<24 | uint64(v.Value.Kind)<<16 | uint64(v.Status)<<8 | uint64(v.Rule),
	} {
		buf = binary.LittleEndian.AppendUint64(buf, n)
	}
	b.buf = append(append(append(buf, key.Thing...), key.Attribute...), v.Value.Text...)
	return xxh3.Hash(b.buf) | 1
}
