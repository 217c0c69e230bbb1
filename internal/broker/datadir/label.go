package datadir

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

const (
	// Format is the version of every file in a data folder.
	Format = 2
	// oldestFormat is the first whose files this build reads as they are. Open gives such a
	// folder a new label, so that the build that made it does not misread what is added.
	oldestFormat = 1
)

// The label is one line of text, written twice so that damage to one copy costs
// nothing. The line's shape is the same in every format.
//
//	tallylog format 2 cluster HEX member 0 crc HEX
const (
	labelName   = "label"
	labelFormat = "tallylog format %d cluster %x member %d"
)

// ErrForeign is returned for a folder that is not this broker's to use.
var ErrForeign = errors.New("wrong data folder")

// Label says whose data a folder holds.
type Label struct {
	Format  int
	Cluster proof.Hash
	Member  wire.MemberID
}

func (l Label) line() []byte {
	text := fmt.Appendf(nil, labelFormat, l.Format, l.Cluster[:], l.Member)
	return fmt.Appendf(text, " crc %08x\n", disk.Checksum(0, text))
}

func (l Label) file() []byte { return bytes.Repeat(l.line(), 2) }

// parseLabel returns the first sound copy.
func parseLabel(data []byte) (Label, bool) {
	for _, from := range []int{0, max(bytes.LastIndex(data, []byte("tallylog")), 0)} {
		var l Label
		var cluster []byte
		if _, err := fmt.Sscanf(string(data[from:]), labelFormat, &l.Format, &cluster, &l.Member); err != nil {
			continue
		}
		l.Cluster, _ = proof.ToHash(cluster)
		if bytes.HasPrefix(data[from:], l.line()) {
			return l, true
		}
	}
	return Label{}, false
}

// checkLabel refuses a folder with another label. It reports whether the label can
// still be read, and whether it is exactly as written.
func checkLabel(folder disk.FS, want Label) (readable, exact bool, err error) {
	data, err := disk.ReadFile(folder, labelName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, false, err
	}
	got, readable := parseLabel(data)
	if readable {
		return true, bytes.Equal(data, want.file()), cmp.Or(got.checkFormat(), got.checkOwner(want))
	}
	return false, false, nil
}

func (l Label) checkFormat() error {
	if l.Format < oldestFormat || l.Format > Format {
		return fmt.Errorf("%w: it has format %d, and this version of tallylog reads formats %d to %d: upgrade tallylog", ErrForeign, l.Format, oldestFormat, Format)
	}
	return nil
}

func (l Label) checkOwner(want Label) error {
	switch {
	case l.Cluster != want.Cluster:
		return fmt.Errorf("%w: it belongs to another cluster, %s, not to %s", ErrForeign, l.Cluster, want.Cluster)
	case l.Member != want.Member:
		return fmt.Errorf("%w: it belongs to broker %d, not to broker %d", ErrForeign, l.Member, want.Member)
	}
	return nil
}
