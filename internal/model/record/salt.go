package record

import (
	"crypto/hmac"
	"crypto/sha256"
)

// A Salt is the part of a home-only report that nobody outside its network's nodes can guess. It is
// in the report's ID, so the ID gives nothing of the report away. The zero Salt stands for none.
type Salt [16]byte

// A SaltKey is the secret from which one network makes every Salt.
type SaltKey [sha256.Size]byte

// Salted returns a record as its network saves it: with a salt if it is home-only, and with none otherwise.
// The salt follows from the key and the rest of the ID, so every try of a report gets the same.
func (k SaltKey) Salted(r Record) Record {
	if r = r.Unsalted(); !r.HomeOnly {
		return r
	}
	var e Extra
	if r.Extra != nil {
		e = *r.Extra
	}
	id, mac := r.ID(), hmac.New(sha256.New, k[:])
	mac.Write(id[:])
	e.Salt, r.Extra = Salt(mac.Sum(nil)), &e
	return r
}

// Kept returns a record as it is saved if it has to stay at home.
func (k SaltKey) Kept(r Record) Record {
	r.HomeOnly = true
	return k.Salted(r)
}

// IsSalted reports whether a record has a salt. Releases up to 0.4.0 gave none.
func (r *Record) IsSalted() bool { return r.Extra != nil && r.Extra.Salt != Salt{} }

// Unsalted returns the record without its salt.
func (r *Record) Unsalted() Record {
	plain := *r
	if r.IsSalted() {
		e := *r.Extra
		if e.Salt, plain.Extra = (Salt{}), &e; e == (Extra{}) {
			plain.Extra = nil
		}
	}
	return plain
}

// Shareable returns the record as it is, or would be, if it were not home-only.
func (r *Record) Shareable() Record {
	shareable := r.Unsalted()
	shareable.HomeOnly = false
	return shareable
}

// saltMark ends the ID of a salted record, and the digest of its Extra. One other ID in 2^48 ends so.
const saltMark = "\x5a\x17\xed\x5e\xc2\xe7"

func isMarked(digest []byte) bool { return string(digest[len(digest)-len(saltMark):]) == saltMark }

func mark(digest []byte) { copy(digest[len(digest)-len(saltMark):], saltMark) }

// IsSalted reports whether the ID is that of a salted, and so home-only, record. That needs no copy of the record, which may be lost.
func (id ID) IsSalted() bool { return isMarked(id[:]) }
