package fieldagent

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"example.org/entente/internal/platform/host"
)

// damagedName is where the last damaged database is kept.
const damagedName = databaseName + ".damaged"

// hadDatabase reports whether the folder has an enrolment or reports to salvage, whatever has become of the database.
func (f *folder) hadDatabase() bool {
	return slices.ContainsFunc([]string{membershipName, spareName}, func(name string) bool {
		info, err := os.Stat(f.path(name))
		return err == nil && info.Size() > 0
	})
}

// salvage replaces a damaged database with one that has every value which is still
// whole, there or in the spare. Both yield values that were deleted too, and that is
// harmless: a report that is sent again keeps its id.
func (f *folder) salvage() error {
	file, fileHoles, err := readAround(f.path(databaseName))
	if err != nil {
		return err
	}
	copies, copiesHoles, err := readAround(f.path(spareName))
	if err != nil {
		return err
	}
	found := findEnvelopes(file, copies)
	var member membership
	// The copy is written after the database, so it is the older only after a crash.
	copied, err := os.ReadFile(f.path(membershipName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && (fileHoles || copiesHoles) {
		return fmt.Errorf("the disk fails as a whole, so the outbox is left as it is: %w", err)
	}
	_ = json.Unmarshal(copied, &member) // the database may have it
	if stored := found[metaTable][membershipKey].value; stored != nil {
		var other membership
		// A free page may hold an earlier enrolment, which is no later than the copy's.
		if json.Unmarshal(stored, &other) == nil && (member.Token == "" || other.Token == member.Token || other.First > member.First) {
			member = other
		}
	}
	if member.Token == "" && member.Secret == "" {
		return fmt.Errorf("%s is damaged, and no enrolment can be read from it; move the folder aside and enrol again", f.path(databaseName))
	}
	var m memory
	remembered, last := found[metaTable][memoryKey], f.readNote()
	if last.whole && last.commit >= remembered.commit {
		remembered = envelope{commit: last.commit, value: last.memory}
	}
	// Without it, the device starts afresh.
	current := json.Unmarshal(remembered.value, &m) == nil && remembered.commit >= last.commit

	if err := host.WriteFile(host.Dir(f.dir), damagedName, file); err != nil {
		return err
	}
	return f.replace(func(in *tables) {
		t, was := &txn{tables: in, memory: m, wall: time.Now()}, m.counts
		t.First, t.Waiting, t.Spare = max(m.First, member.First), 0, spare{}
		whole := map[uint64]bool{} // by seq
		for of, envelopes := range found {
			for _, key := range slices.Sorted(maps.Keys(envelopes)) {
				e := envelopes[key]
				if tableID(of) == outboxTable {
					n := binary.BigEndian.Uint64(e.key)
					entry, err := readEntry(e.value)
					if n < t.First || err != nil {
						continue
					}
					// The clock may have been set since the memory that survives.
					entry.Steady = entry.Steady && e.commit <= remembered.commit
					e.value, whole[entry.Seq] = encodeEntry(&entry), !entry.ObservedAt.IsZero() || whole[entry.Seq]
					t.Waiting, t.Last, t.State.Seq = t.Waiting+1, max(t.Last, n), max(t.State.Seq, entry.Seq)
				}
				t.put(tableID(of), e.key, e.value)
			}
		}
		t.Last = max(t.Last, t.First)
		t.freeKeys(func(seq uint64) bool { return seq > t.Settled && !whole[seq] })
		t.Forgotten, t.ForgottenBy, t.Numbered = t.State.Seq, time.Time{}, true // the memory that survives may be older than the last report
		t.noteDamage(was, current)
		t.putJSON(metaTable, membershipKey, member)
		t.putJSON(metaTable, memoryKey, t.memory)
	})
}

// noteDamage says what a salvage has lost, given the counts from before it, and whether they were the last.
func (t *txn) noteDamage(was counts, current bool) {
	lost := max(was.Waiting-t.Waiting, 0)
	t.Lost += uint64(lost)
	count := fmt.Sprintf("about %d were lost", lost)
	switch {
	case !current:
		count = "it cannot tell how many were lost"
	case was.Waiting > 0 && uint64(was.Waiting) != was.Last-max(was.First, 1)+1:
		// Some had been sent out of turn, and those may be among the ones that were found.
		count = fmt.Sprintf("%d or more were lost", lost)
	}
	if t.Session == "" {
		count += ", nor find any session that it had at a broker, where messages may be left"
	}
	t.notify("this device's disk damaged the outbox, which was rebuilt; %d waiting reports were saved from it, and %s. The damaged file is %s", t.Waiting, count, damagedName)
}

// readAround is readPatiently for a file. One that is missing is empty.
func readAround(path string) (all []byte, holes bool, _ error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, false, err
	}
	return readPatiently(file, info.Size())
}

// readPatiently leaves zeros for any sector that the disk goes on failing to give. A salvage drops what lay there, and the error may pass.
func readPatiently(file io.ReaderAt, size int64) (all []byte, holes bool, err error) {
	const patience, again = 20 * time.Second, 2 * time.Second
	all = make([]byte, size)
	for began := time.Now(); ; time.Sleep(again) {
		holes = false
		_, err = host.PastBadSectors(file, func(error) { holes = true }).ReadAt(all, 0)
		if err != nil || !holes || time.Since(began) > patience {
			return all, holes, err
		}
	}
}

// findEnvelopes returns the newest envelope of each key of each table.
func findEnvelopes(files ...[]byte) (found [len(tableNames)]map[string]envelope) {
	for i := range found {
		found[i] = map[string]envelope{}
	}
	for _, file := range files {
		for {
			at := bytes.Index(file, []byte(envelopeMark))
			if at < 0 {
				break
			}
			e, size := readEnvelope(file[at:])
			if size > 0 && e.commit >= found[e.table][string(e.key)].commit {
				found[e.table][string(e.key)] = e
			}
			file = file[at+max(size, 1):]
		}
	}
	return found
}
