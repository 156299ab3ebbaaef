package fieldagent

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"iter"

	"go.etcd.io/bbolt"
)

// A tableID names one of the database's buckets.
type tableID byte

const (
	metaTable       tableID = iota // name -> JSON
	outboxTable                    // number -> an entry
	refusedTable                   // number -> Refusal
	noticesTable                   // number -> Notice
	keysTable                      // a producer's key and a digest of its report -> seq
	keyOrderTable                  // number -> a key of keysTable, to forget the oldest
	deliveriesTable                // MQTT packet id -> a delivery
	retainedTable                  // digest of an MQTT topic -> its topicState
	heardTable                     // digest of a topic and fact -> digest of its last report, and one more byte if that is a withdrawal
	doubtedTable                   // the same -> a message that has come before, and may be new all the same
	wordsTable                     // digest of a witness and fact -> its words
	factOrderTable                 // number -> a table and a key of heardTable or wordsTable, to forget the oldest
	warningsTable                  // number -> Notice
	recallsTable                   // number -> recall
)

var tableNames = [...]string{"meta", "outbox", "refused", "notices", "keys", "key order", "deliveries", "retained", "warned", "doubted", "words", "fact order", "warnings", "recalls"}

// tables is a transaction. Its first error sticks, and undoes it.
type tables struct {
	tx      *bbolt.Tx
	changed bool
	err     error
	// unaccepted is where this transaction's own entries begin in the spare, if it has put any there.
	unaccepted *int64
}

func (t *tables) fail(err error) { t.err = cmp.Or(t.err, err) }

func (t *tables) create() {
	for _, name := range tableNames {
		_, err := t.tx.CreateBucketIfNotExists([]byte(name))
		t.fail(err)
	}
	// It has no envelope, so that every release can read it.
	t.fail(t.bucket(metaTable).Put([]byte("format"), fmt.Append(nil, format)))
}

func (t *tables) checkFormat() error {
	var version int
	meta := t.bucket(metaTable)
	if meta == nil || json.Unmarshal(meta.Get([]byte("format")), &version) != nil {
		return errDamaged
	}
	switch version {
	case format:
		return nil
	case 2:
		t.upgradeFormat2()
		return nil
	case 1:
		return errFormat1
	}
	return fmt.Errorf("%s has format %d, and this program knows only %d", t.tx.DB().Path(), version, format)
}

// bucket returns nil, whose use panics, only from a damaged database.
func (t *tables) bucket(of tableID) *bbolt.Bucket { return t.tx.Bucket([]byte(tableNames[of])) }

// get returns nil if the key has no value.
func (t *tables) get(of tableID, key []byte) []byte { return t.open(of, key, t.bucket(of).Get(key)) }

func (t *tables) open(of tableID, key, stored []byte) []byte {
	e, size := readEnvelope(stored)
	if stored != nil && (size == 0 || e.table != of || !bytes.Equal(e.key, key)) {
		t.fail(errDamaged)
	}
	return e.value
}

func (t *tables) put(of tableID, key, value []byte) {
	t.changed = true
	t.fail(t.bucket(of).Put(key, envelope{of, uint64(t.tx.ID()), key, value}.encode()))
}

func (t *tables) remove(of tableID, key []byte) {
	t.changed = true
	t.fail(t.bucket(of).Delete(key))
}

// forget is remove for a key that seldom has a value. It spares the disk a commit.
func (t *tables) forget(of tableID, key []byte) {
	if t.get(of, key) != nil {
		t.remove(of, key)
	}
}

// all yields a table's keys and values in order. They last until the table changes.
func (t *tables) all(of tableID) iter.Seq2[[]byte, []byte] { return t.from(of, nil) }

// from is all, for the keys from one on.
func (t *tables) from(of tableID, first []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		c := t.bucket(of).Cursor()
		for key, stored := c.Seek(first); key != nil; key, stored = c.Next() {
			if value := t.open(of, key, stored); t.err != nil || !yield(key, value) {
				return
			}
		}
	}
}

// size returns how many keys a table has.
func (t *tables) size(of tableID) (n int) {
	c := t.bucket(of).Cursor()
	for key, _ := c.First(); key != nil; key, _ = c.Next() {
		n++
	}
	return n
}

func (t *tables) empty(all ...tableID) {
	t.changed = true
	for _, of := range all {
		t.fail(t.tx.DeleteBucket([]byte(tableNames[of])))
	}
	t.create()
}

// count returns how many values have ever been pushed to a table.
func (t *tables) count(of tableID) uint64 {
	if last, _ := t.bucket(of).Cursor().Last(); last != nil {
		return binary.BigEndian.Uint64(last)
	}
	return 0
}

// push appends a value to a table that keeps the last few, and returns the one that it drops.
func (t *tables) push(of tableID, value []byte, keep uint64) (dropped []byte) {
	n := t.count(of) + 1
	t.put(of, number(n), value)
	if n > keep {
		dropped = bytes.Clone(t.get(of, number(n-keep)))
		t.remove(of, number(n-keep))
	}
	return dropped
}

// getJSON leaves into as it is if the key has no value.
func (t *tables) getJSON(of tableID, key string, into any) {
	if text := t.get(of, []byte(key)); text != nil {
		t.fail(json.Unmarshal(text, into))
	}
}

func (t *tables) putJSON(of tableID, key string, v any) { t.put(of, []byte(key), t.marshal(v)) }

func (t *tables) marshal(v any) []byte {
	text, err := json.Marshal(v)
	t.fail(err)
	return text
}

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// An envelope is a value as it is stored. bbolt has no checksums, and a changed byte
// would be signed as the source's word. The envelope also says where its value
// belongs, so that it can be found in a file whose structure is damaged.
type envelope struct {
	table      tableID
	commit     uint64
	key, value []byte
}

// envelopeMark is in no UTF-8 text, so no report can hold a false envelope.
const envelopeMark = "\xffE2\xfe"

// encode returns the mark, the table, the commit and two lengths as varints, the key, the value, and a CRC-32 of all that.
func (e envelope) encode() []byte {
	b := append([]byte(envelopeMark), byte(e.table))
	for _, n := range []uint64{e.commit, uint64(len(e.key)), uint64(len(e.value))} {
		b = binary.AppendUvarint(b, n)
	}
	b = append(append(b, e.key...), e.value...)
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// readEnvelope returns the envelope that b starts with, and its size, which is 0 if there is none.
func readEnvelope(b []byte) (e envelope, size int) {
	at := len(envelopeMark) + 1
	if len(b) < at || !bytes.HasPrefix(b, []byte(envelopeMark)) || int(b[at-1]) >= len(tableNames) {
		return envelope{}, 0
	}
	e.table = tableID(b[at-1])
	var keySize, valueSize uint64
	for _, n := range []*uint64{&e.commit, &keySize, &valueSize} {
		if *n, size = binary.Uvarint(b[at:]); size <= 0 {
			return envelope{}, 0
		}
		at += size
	}
	if room := uint64(len(b) - at); keySize > room || valueSize > room || keySize+valueSize+crc32.Size > room {
		return envelope{}, 0
	}
	end := at + int(keySize+valueSize)
	if binary.BigEndian.Uint32(b[end:]) != crc32.ChecksumIEEE(b[:end]) {
		return envelope{}, 0
	}
	e.key, e.value = b[at:at+int(keySize)], b[at+int(keySize):end]
	return e, end + crc32.Size
}
