// Package field is the agent that runs on a reporting device. It keeps reports in
// a durable outbox, dates them by a steady clock, and sends them when it can.
package field

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"
	"go.etcd.io/bbolt"

	"entente/internal/host"
)

const (
	databaseName = "agent.db"
	lockName     = "agent.lock"
	// format is the version of the database's buckets and values.
	format = 1
)

var (
	metaBucket       = []byte("meta")       // name -> JSON
	outboxBucket     = []byte("outbox")     // number -> a compact batch of one
	refusedBucket    = []byte("refused")    // number -> Refusal
	keysBucket       = []byte("keys")       // a producer's key -> seq
	keyOrderBucket   = []byte("key order")  // number -> key, to forget the oldest
	deliveriesBucket = []byte("deliveries") // MQTT packet id -> number and digest
)

// A folder is the agent's directory. The database is opened for each transaction,
// under a lock, so that a command can report while the agent runs.
type folder struct {
	dir string
	mu  sync.Mutex // keeps this process's waiters in line, and off threads of their own
}

func (f *folder) locked(do func(path string) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	lock := flock.New(filepath.Join(f.dir, lockName))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer unlock(lock)
	return do(filepath.Join(f.dir, databaseName))
}

// create makes the database unless there is one. It appears whole or not at all.
func (f *folder) create() error {
	if err := host.Dir(f.dir).Make(); err != nil {
		return err
	}
	return f.locked(func(path string) error {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := os.RemoveAll(path + ".new"); err != nil {
			return err
		}
		db, err := bbolt.Open(path+".new", 0o600, nil)
		if err != nil {
			return err
		}
		err = db.Update(func(tx *bbolt.Tx) error {
			for _, name := range [][]byte{metaBucket, outboxBucket, refusedBucket, keysBucket, keyOrderBucket, deliveriesBucket} {
				if _, err := tx.CreateBucket(name); err != nil {
					return err
				}
			}
			return putMeta(tx, "format", format)
		})
		if err = errors.Join(err, db.Close()); err != nil {
			return err
		}
		if err := os.Rename(path+".new", path); err != nil {
			return err
		}
		return host.Dir(f.dir).Sync()
	})
}

// errUnchanged ends a transaction that has nothing to write, and spares the flash.
var errUnchanged = errors.New("unchanged")

// update runs a transaction, which is on the disk when it returns nil.
func (f *folder) update(do func(*bbolt.Tx) error) error {
	err := f.locked(func(path string) error {
		db, err := bbolt.Open(path, 0o600, &bbolt.Options{OpenFile: openExisting})
		if err != nil {
			return err
		}
		defer func() { _ = db.Close() }() // a commit has synced already
		return db.Update(func(tx *bbolt.Tx) error {
			var version int
			if err := getMeta(tx, "format", &version); err != nil || version != format {
				return errors.Join(fmt.Errorf("%s has format %d, and this program knows only %d", path, version, format), err)
			}
			return do(tx)
		})
	})
	switch {
	case errors.Is(err, errUnchanged):
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return f.notEnrolled()
	default:
		return err
	}
}

func (f *folder) view(do func(*bbolt.Tx) error) error {
	return f.update(func(tx *bbolt.Tx) error {
		if err := do(tx); err != nil {
			return err
		}
		return errUnchanged
	})
}

func (f *folder) notEnrolled() error {
	return fmt.Errorf("no agent is enrolled in %s; run 'entente field enrol' first", f.dir)
}

func openExisting(name string, flags int, mode os.FileMode) (*os.File, error) {
	return os.OpenFile(name, flags&^os.O_CREATE, mode)
}

// getMeta leaves into as it is if the name has no value.
func getMeta(tx *bbolt.Tx, name string, into any) error {
	meta := tx.Bucket(metaBucket)
	if meta == nil {
		return errors.New("the database is damaged")
	}
	if text := meta.Get([]byte(name)); text != nil {
		return json.Unmarshal(text, into)
	}
	return nil
}

func putMeta(tx *bbolt.Tx, name string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return tx.Bucket(metaBucket).Put([]byte(name), text)
}

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// push appends a value to a bucket that is kept in order of arrival, and returns its number.
func push(b *bbolt.Bucket, value []byte) (uint64, error) {
	n, err := b.NextSequence()
	if err != nil {
		return 0, err
	}
	b.FillPercent = 1 // nothing is ever put between two values
	return n, b.Put(number(n), value)
}

// unlock cannot leave a lock held: the system drops it when its file is closed.
func unlock(lock *flock.Flock) { _ = lock.Close() }
