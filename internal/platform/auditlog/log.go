// Package auditlog keeps a store's record of who did, read and was refused what, as lines of JSON in a folder.
//
// Each series has its own files and its own bound, so no flood of reads or refusals pushes out an act. Writing is in
// the background: a full or hung disk loses lines and raises an alarm, and holds up no revocation.
package auditlog

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"example.org/entente/internal/platform/alarm"
)

var alarmFailing = alarm.Declare("audit_log_failing", alarm.Ticket)

const (
	// A series is filesKept files of fileBytes each, besides the one that is being written.
	fileBytes = 8 << 20
	filesKept = 7
	queued    = 4096
	// syncPatience is the longest that a caller waits for its line to be on the disk.
	syncPatience = time.Second
)

// A Log is one folder's. It is safe for concurrent use.
type Log struct {
	dir       string
	alarms    *alarm.Set
	fileBytes int64
	lines     chan line
	lost      atomic.Int64
}

type line struct {
	series string
	entry  any
	synced chan struct{} // nil if nobody waits
}

// New returns a log that writes nothing until it runs.
func New(dir string, alarms *alarm.Set) *Log {
	return &Log{dir: dir, alarms: alarms, fileBytes: fileBytes, lines: make(chan line, queued)}
}

// Add appends an entry to a series, and does not wait.
func (l *Log) Add(series string, entry any) {
	// Half the queue is left for those who wait.
	if len(l.lines) >= queued/2 {
		l.lose(errors.New("it is too slow"))
		return
	}
	l.enqueue(line{series, entry, nil})
}

// Commit is Add, and waits a short while for the entry to be on the disk.
func (l *Log) Commit(series string, entry any) {
	synced := make(chan struct{})
	l.enqueue(line{series, entry, synced})
	select {
	case <-synced:
	case <-time.After(syncPatience):
	}
}

func (l *Log) enqueue(next line) {
	select {
	case l.lines <- next:
	default:
		l.lose(errors.New("it is too slow"))
	}
}

func (l *Log) lose(why error) {
	l.alarms.Note(alarmFailing, "disk", "the audit log lacks %d lines, since this store cannot write to %s: %v. Check that disk.", l.lost.Add(1), l.dir, why)
}

// Run writes until ctx ends, and then what is still queued.
func (l *Log) Run(ctx context.Context) {
	for {
		select {
		case next := <-l.lines:
			if err := l.write(next); err != nil {
				l.lose(err)
			}
			if next.synced != nil {
				close(next.synced)
			}
		case <-ctx.Done():
			if len(l.lines) == 0 {
				return
			}
		}
	}
}

// path names a series' file of some age. The one that is being written has 0.
func (l *Log) path(series string, age int) string {
	if age == 0 {
		return filepath.Join(l.dir, series+".jsonl")
	}
	return filepath.Join(l.dir, fmt.Sprintf("%s.%d.jsonl", series, age))
}

// write opens the file for each line, so that an operator may move it away at any time.
func (l *Log) write(next line) error {
	text, err := json.Marshal(next.entry)
	if err != nil {
		return err
	}
	open := func() (*os.File, error) {
		return os.OpenFile(l.path(next.series, 0), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	}
	file, err := open()
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.Mkdir(l.dir, 0o700); err == nil {
			file, err = open()
		}
	}
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if last := []byte{'\n'}; err == nil && size > 0 {
		if _, err = file.ReadAt(last, size-1); last[0] != '\n' { // a crash or a full disk cut the line before
			text = append([]byte{'\n'}, text...)
		}
	}
	if err == nil {
		_, err = file.Write(append(text, '\n'))
	}
	if err == nil && next.synced != nil {
		err = file.Sync()
	}
	for age := filesKept; err == nil && size >= l.fileBytes && age > 0; age-- {
		if err = os.Rename(l.path(next.series, age-1), l.path(next.series, age)); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	return err
}

// Read yields the whole lines of a series, oldest first. A line lasts until yield returns.
func (l *Log) Read(series string, yield func(line []byte) error) (err error) {
	// They are opened from the newest, which a rotation can only make come twice.
	var files []*os.File
	var last fs.FileInfo
	for age := 0; age <= filesKept; age++ {
		file, err := os.Open(l.path(series, age))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		defer file.Close()
		if info, _ := file.Stat(); !os.SameFile(info, last) {
			files, last = append(files, file), info
		}
	}
	for i := len(files) - 1; i >= 0 && err == nil; i-- {
		lines := bufio.NewScanner(files[i])
		for lines.Buffer(nil, 2*fileBytes); err == nil && lines.Scan(); {
			if json.Valid(lines.Bytes()) {
				err = yield(lines.Bytes())
			}
		}
		err = cmp.Or(err, lines.Err())
	}
	return err
}
