package frontier

import "hash/crc32"

// A store that is moved keeps its name and key, so the last byte of each life is a digest of the address at which it began.
// Up to release 0.3.0 that byte was random.

// At returns the life with the digest of an address.
func (l Life) At(address string) Life { return l.Beside(Life(crc32.ChecksumIEEE([]byte(address)))) }

// Beside returns the life with the digest that another has.
func (l Life) Beside(other Life) Life { return l&^0xff | other&0xff }

// IsAt reports whether the life has the digest of an address.
func (l Life) IsAt(address string) bool { return l.At(address) == l }
