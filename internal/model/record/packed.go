package record

// Packed is some records of one network as they travel between stores.
type Packed struct {
	_       struct{} `cbor:",toarray"`
	Network string
	Count   int
	Rows    []byte
}

// Pack encodes one or more records of one network.
func Pack(records []Record) Packed {
	return Packed{Network: records[0].Teller.Network, Count: len(records), Rows: AppendRows(nil, records)}
}

// Unpack decodes the records.
func (p Packed) Unpack() ([]Record, error) { return ReadRows(p.Network, p.Rows, p.Count) }
