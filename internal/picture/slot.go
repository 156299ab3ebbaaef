package picture

import (
	"entente/internal/record"
	"entente/internal/verdict"
)

// A slot is the claims on one fact that may displace each other: those of one
// session and lineage, and all home-only or all not. A bulletin has a slot for
// each of its values. Nearly every slot holds one claim.

// slotKey returns a number that all claims of a slot share, and few others.
func (t *tables) slotKey(c *claim) uint32 {
	if t.shapes[c.shape].marks&isKey != 0 {
		return c.teller // nearly always, and reading the teller would miss the cache
	}
	key := record.TellerAt(c.teller).Session
	if t.shapes[c.shape].lineage == verdict.Bulletin {
		key ^= hashText(t.bulletin(c)) ^ hashNumber(uint64(t.numbers(c).mant))
	}
	return key
}

func (t *tables) sameSlot(a, b *claim) bool {
	as, bs := &t.shapes[a.shape], &t.shapes[b.shape]
	if as.lineage != bs.lineage || as.marks&isHomeOnly != bs.marks&isHomeOnly ||
		a.teller != b.teller && record.TellerAt(a.teller).Session != record.TellerAt(b.teller).Session {
		return false
	}
	return as.lineage != verdict.Bulletin ||
		as.kind == bs.kind && as.exp == bs.exp && t.numbers(a).mant == t.numbers(b).mant && t.bulletin(a) == t.bulletin(b)
}

// sameExtra reports whether two claims agree in what a verdict.Claim leaves out.
func (t *tables) sameExtra(a, b *claim) bool {
	return t.extra(a).digest == t.extra(b).digest
}
