// Package fieldagent is the agent that runs on a reporting device. It keeps reports in
// a durable outbox, dates them by a steady clock, and sends them when it can.
package fieldagent

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"example.org/entente/internal/platform/host"
)

const (
	databaseName = "agent.db"
	// lockName also holds a note of the last commit.
	lockName       = "agent.lock"
	sendLockName   = "send.lock"
	listenLockName = "mqtt.lock"
	// format is the version of the folder's files, tables and values.
	format = 3
)

// A folder is the agent's directory. The database is opened for each transaction,
// under a lock, so that a command can report while the agent runs.
type folder struct {
	dir string
	mu  sync.Mutex // keeps this process's waiters in line, and off threads of their own

	failure error // if a test sets it, every commit fails with it
}

func (f *folder) path(name string) string { return filepath.Join(f.dir, name) }

func (f *folder) locked(do func() error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	lock := flock.New(f.path(lockName))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer unlock(lock)
	defer f.returnFiles()
	return do()
}

// create makes the database unless there is one.
func (f *folder) create() error {
	if err := host.Dir(f.dir).Make(); err != nil {
		return err
	}
	return f.locked(func() error {
		if _, err := os.Stat(f.path(databaseName)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if f.hadDatabase() {
			return f.salvage()
		}
		return f.replace(func(*tables) {})
	})
}

// replace makes a new database, which appears whole or not at all.
func (f *folder) replace(fill func(*tables)) error {
	draft := f.path(databaseName + ".new")
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	db, err := bbolt.Open(draft, 0o600, nil)
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bbolt.Tx) error {
		t := &tables{tx: tx}
		t.create()
		fill(t)
		return t.err
	})
	if err = errors.Join(err, db.Close(), os.Truncate(f.path(lockName), 0)); err != nil {
		return err
	}
	if err := os.Rename(draft, f.path(databaseName)); err != nil {
		return err
	}
	return host.Dir(f.dir).Sync()
}

var (
	errDamaged = errors.New("the database is damaged")
	errOneRoot = fmt.Errorf("%w in a root that hides no report", errDamaged)
	errFormat1 = errors.New("the database has format 1")
	// errUnchanged ends a transaction that has nothing to write, and spares the flash.
	errUnchanged = errors.New("unchanged")
)

// update runs a transaction, which is on the disk when it returns nil. If the
// database has to be mended or upgraded first, do may run twice.
func (f *folder) update(do func(*tables) error) error {
	err := f.locked(func() error {
		err := f.transact(do, false)
		switch {
		case errors.Is(err, errFormat1):
			err = f.upgrade()
		case errors.Is(err, errOneRoot):
			return f.transact(do, f.salvage() != nil) // on a full disk, only sending can make room
		case errors.Is(err, errDamaged), errors.Is(err, fs.ErrNotExist) && f.hadDatabase():
			err = f.salvage()
		default:
			return err
		}
		if err != nil {
			return err
		}
		return f.transact(do, false)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return f.notEnrolled()
	}
	return err
}

func (f *folder) transact(do func(*tables) error, oneRootWillDo bool) (err error) {
	last, t := f.readNote(), new(tables)
	defer func() {
		// Damage may be met only in the commit. A salvage would keep the new entries, and do would then make them again.
		if errors.Is(err, errDamaged) && t.unaccepted != nil {
			err = cmp.Or(os.Truncate(f.path(spareName), *t.unaccepted), err)
		}
	}()
	return f.withDatabase(last, func(db *bbolt.DB, file *os.File) error {
		var next note
		noted := false
		err := db.Update(func(tx *bbolt.Tx) error {
			t.tx = tx
			if err := t.checkFormat(); err != nil {
				return err
			}
			// When its newest root is damaged, bbolt goes back one commit without a word.
			switch whole := rootsAreWhole(file, db.Info().PageSize); {
			case uint64(tx.ID()) <= last.commit || f.lacksValues(t, last) || !whole && !f.spareMatches(t):
				return errDamaged
			case !whole && !oneRootWillDo:
				return errOneRoot
			}
			noted = uint64(tx.ID()) == last.commit+1
			err := do(t)
			switch next.memory = bytes.Clone(t.get(metaTable, []byte(memoryKey))); {
			case t.err != nil:
				return t.err
			case err == nil && !t.changed:
				return errUnchanged
			default:
				return cmp.Or(err, f.failure)
			}
		})
		if errors.Is(err, errUnchanged) {
			if noted {
				return nil
			}
			// What it has read may be from a process that was killed before it synced.
			err = file.Sync()
		}
		if err == nil {
			next.commit, next.freeList = sumFreeList(file)
			f.writeNote(next)
		}
		return err
	})
}

// lacksValues reports whether the database has lost its enrolment or its memory. Neither is ever removed,
// and each is copied only after its commit. A damaged page can hide them and seem whole.
func (f *folder) lacksValues(t *tables, last note) bool {
	meta := t.bucket(metaTable)
	if meta.Get([]byte(membershipKey)) == nil {
		_, err := os.Stat(f.path(membershipName))
		return err == nil
	}
	return len(last.memory) > 0 && meta.Get([]byte(memoryKey)) == nil
}

// withDatabase turns each way in which bbolt meets a damaged page into errDamaged.
func (f *folder) withDatabase(last note, use func(*bbolt.DB, *os.File) error) (err error) {
	file, err := os.OpenFile(f.path(databaseName), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if commit, sum := sumFreeList(file); last.whole && commit == last.commit && sum != last.freeList {
		return errDamaged
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			releaseLock(file)
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	// The folder's lock keeps other agents out, so only a stranger, such as a tool that reads the file, can be in the way.
	db, err := bbolt.Open(file.Name(), 0o600, &bbolt.Options{
		Timeout: 10 * time.Second, OpenFile: func(string, int, os.FileMode) (*os.File, error) { return file, nil },
	})
	if _, system := errors.AsType[syscall.Errno](err); system || errors.Is(err, bolterrors.ErrTimeout) {
		return fmt.Errorf("open %s: %w", file.Name(), err)
	} else if err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	defer func() { _ = db.Close() }() // a commit has synced already
	return use(db, file)
}

func (f *folder) notEnrolled() error {
	return fmt.Errorf("no agent is enrolled in %s; run 'entente field enrol' first", f.dir)
}

// unlock cannot leave a lock held: the system drops it when its file is closed.
func unlock(lock *flock.Flock) { _ = lock.Close() }
