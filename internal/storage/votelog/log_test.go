package votelog

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, folder disk.FS) *Log {
	t.Helper()
	names, err := folder.List()
	must(t, err)
	for _, name := range names {
		if bytes.HasSuffix([]byte(name), []byte(disk.TempSuffix)) {
			must(t, folder.Remove(name))
		}
	}
	l, err := Open(folder, names)
	must(t, err)
	return l
}

func create(t *testing.T, d *simhost.Disk) *Log {
	t.Helper()
	must(t, Create(d.Mount()))
	return open(t, d.Mount())
}

func vote(height uint64, size int) []Record {
	return []Record{{Height: height, Data: bytes.Repeat([]byte{byte(height)}, size)}}
}

func heights(t *testing.T, l *Log, from uint64) (found []uint64) {
	t.Helper()
	for r, err := range l.Scan(from) {
		must(t, err)
		if !bytes.Equal(r.Data, vote(r.Height, len(r.Data))[0].Data) {
			t.Fatalf("the record at height %d is wrong", r.Height)
		}
		found = append(found, r.Height)
	}
	return found
}

func span(from, to uint64) (all []uint64) {
	for h := from; h <= to; h++ {
		all = append(all, h)
	}
	return all
}

func TestATornTailIsDroppedAndIsNotLoss(t *testing.T) {
	const kept = 4
	for n, finished := 1, false; !finished; n++ {
		for seed := range uint64(3) {
			d := simhost.NewDisk(3*uint64(n) + seed)
			l := create(t, d)
			d.PowerLossAt(n)
			synced := uint64(0)
			for synced < 40 && l.Append(vote(synced+1, 60_000)) == nil {
				synced++
				l.Trim(max(synced, kept) - kept)
				if synced%3 == 0 && l.Tend() != nil {
					break
				}
			}
			finished = synced == 40
			d.PowerLoss()
			l = open(t, d.Mount())
			from := max(synced, kept+1) - kept
			if got := heights(t, l, from); l.MustRejoin() || !slices.Equal(got, span(from, synced)) && !slices.Equal(got, span(from, synced+1)) {
				t.Fatalf("operation %d: synced to %d, found %v, marked %v", n, synced, got, l.MustRejoin())
			}
			must(t, l.Append(vote(99, 10)))
			d.PowerLoss()
			if l = open(t, d.Mount()); l.MustRejoin() || !slices.Equal(heights(t, l, 99), []uint64{99}) {
				t.Fatalf("operation %d: an append after recovery was lost", n)
			}
		}
	}
}

func TestDamageSetsTheMarkAndSparesWhatFollows(t *testing.T) {
	original := simhost.NewDisk(1)
	l := create(t, original)
	start := l.files[0].end
	for height := range uint64(3) {
		must(t, l.Append(vote(height+1, 20)))
	}
	file := l.files[0]
	for offset := start; offset < file.end; offset++ {
		d := simhost.NewDisk(uint64(offset))
		d.Restore(original.Snapshot())
		d.FlipBit(file.Name(), offset)
		hit := uint64((offset - start) * 3 / (file.end - start))
		l := open(t, d.Mount())
		if got := heights(t, l, 0); !l.MustRejoin() || !slices.Equal(got, slices.Delete(span(1, 3), int(hit), int(hit)+1)) {
			t.Fatalf("byte %d: found %v, marked %v", offset, got, l.MustRejoin())
		}
		d.PowerLoss()
		if l = open(t, d.Mount()); !l.MustRejoin() {
			t.Fatalf("byte %d: the mark did not last", offset)
		}
		must(t, l.SetMustRejoin(false))
		if open(t, d.Mount()).MustRejoin() {
			t.Fatalf("byte %d: the old damage set the mark again after a rejoin", offset)
		}
	}
}

func TestAMissingOrEmptiedFileSetsTheMark(t *testing.T) {
	original := simhost.NewDisk(1)
	l := create(t, original)
	for height := range uint64(40) {
		must(t, errors.Join(l.Tend(), l.Append(vote(height, 60_000))))
	}
	for _, f := range l.files {
		for how, lose := range map[string]func(disk.FS) error{
			"removed": func(folder disk.FS) error { return folder.Remove(f.Name()) },
			"emptied": func(folder disk.FS) error { return disk.WriteFile(folder, f.Name()) },
			"halved": func(folder disk.FS) error {
				return disk.With(folder, f.Name(), disk.Cached, func(file disk.File) error { return file.Truncate(f.end / 2) })
			},
		} {
			d := simhost.NewDisk(1)
			d.Restore(original.Snapshot())
			must(t, lose(d.Mount()))
			if !open(t, d.Mount()).MustRejoin() {
				t.Errorf("file %d of %d was %s unnoticed", f.Number, len(l.files), how)
			}
		}
	}
}

func TestScanStartsAtAnyHeight(t *testing.T) {
	l := create(t, simhost.NewDisk(1))
	for height := range uint64(100) {
		must(t, l.Append(vote(height+1, 20_000)))
	}
	for from := range uint64(102) {
		if got := heights(t, l, from); !slices.Equal(got, span(max(from, 1), 100)) {
			t.Fatalf("from %d: %v", from, got)
		}
	}
}

func TestAFailedSyncIsNeverRetried(t *testing.T) {
	d := simhost.NewDisk(1)
	l := create(t, d)
	d.FailSyncAt(1)
	if l.Append(vote(1, 10)) == nil || l.Append(vote(2, 10)) == nil {
		t.Error("an append succeeded")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(append(header{1, 1, 1, false}.encode(), encodeRecords(vote(1, 5))...))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, records, ok := decode(body); ok && !bytes.Equal(encodeRecords(records), body[headerSize:]) {
			t.Error("the records do not encode to the same bytes")
		}
	})
}
