package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/host/disk"
)

const (
	// tinySpool is the least memory that a server may be given for one. A backlog of spoolsOver such memories reaches
	// the files of every member, however many stores it has.
	tinySpool, spoolsOver = 1 << 20, 2 * MaxStores
	spooledSize           = 8 << 10
	doomedTopic           = "doomed"
	// doomedText fills that topic's events.
	doomedText = "to be deleted, "
)

// A process has a file with this suffix, and then a number, for each of its spool's files that has doomedText.
const spooling = ".spooling-"

// These befall a spool's file by lot, from its making. Half of the files are left sound.
const (
	flipped = "flipped" // each read has a wrong bit
	shifted = "shifted" // each read gets the file's first bytes
	erased  = "erased"  // each read finds nothing
	blocked = "blocked" // there is room only for the first write
)

var fates = []string{flipped, shifted, erased, blocked, "", "", "", ""}

// spoolDisk harms the files of a server's spool. They have no names, so only their own process can reach them.
type spoolDisk struct {
	disk.FS
	part
	diary
	files atomic.Int64
}

func (d *spoolDisk) Create(name string, mode disk.Mode) (disk.File, error) {
	f, err := d.FS.Create(name, mode)
	if err != nil || !ofSpool(name) {
		return f, err
	}
	fate := fates[rand.IntN(len(fates))]
	return &spoolFile{
		File: f, fate: fate, flag: d.spoolingFlags(os.Getpid()) + fmt.Sprint(d.files.Add(1)),
		struck: sync.OnceFunc(func() { d.note(Entry{Kind: Fault, Note: "a spool's file is " + fate}) }),
	}, nil
}

func ofSpool(name string) bool { return strings.HasPrefix(name, "spool") }

func (p part) spoolingFlags(pid int) string { return p.flag(fmt.Sprint(".", pid, spooling)) }

type spoolFile struct {
	disk.File
	fate, flag string
	struck     func()
}

func (f *spoolFile) WriteAt(b []byte, offset int64) (int, error) {
	if f.fate == blocked && offset > 0 {
		f.struck()
		return 0, syscall.ENOSPC
	}
	if bytes.Contains(b, []byte(doomedText)) {
		_ = raise(f.flag) // without it, the errand waits in vain
	}
	return f.File.WriteAt(b, offset)
}

func (f *spoolFile) ReadAt(b []byte, offset int64) (int, error) {
	switch f.fate {
	case flipped:
		f.struck()
		defer func() { b[rand.IntN(len(b))] ^= 1 }()
	case shifted:
		f.struck()
		offset = 0
	case erased:
		f.struck()
		return 0, io.EOF
	}
	return f.File.ReadAt(b, offset)
}

func (f *spoolFile) Close() error {
	_ = os.Remove(f.flag) // there may be none
	return f.File.Close()
}

// spoolers names the honest servers that run, and have some of the doomed topic in their spools' files.
// Its caller has their turns.
func (r *run) spoolers() (names []string) {
	for _, n := range slices.Concat(r.honest, r.storesOf(r.honest...)) {
		if n.process != nil {
			if flags, _ := filepath.Glob(n.spoolingFlags(n.process.PID()) + "*"); len(flags) > 0 { // the pattern is sound
				names = append(names, n.name())
			}
		}
	}
	return names
}

// outgrowSpools deletes a topic that spools have on disk. It then gives a group a backlog that does
// not fit in their memory, of which half comes before a recovery and half after.
func (e *errand) outgrowSpools(ctx context.Context) error {
	if err := cmp.Or(e.createTopic(ctx, doomedTopic), e.createGroup(ctx, doomedTopic, doomedTopic)); err != nil {
		return err
	}
	err := await(ctx, "a backlog to reach a spool's files", func(ctx context.Context) bool {
		_ = e.fillWith(ctx, doomedTopic, 8, bytes.Repeat([]byte(doomedText), tinySpool/8/len(doomedText))) // it is tried again
		defer e.takeTurns(broker, store)()
		return len(e.spoolers()) > faulty
	})
	gone := func(c *tallylog.ClusterInfo) bool { return topicOf(c, doomedTopic) == nil }
	if err := cmp.Or(err, e.deleteGroup(ctx, doomedTopic), e.configure(ctx, gone, "topic", "delete", doomedTopic)); err != nil {
		return err
	}
	err = inCalm(func(r *run, ctx context.Context) error {
		pause(ctx, longestFault)
		left := r.spoolers()
		e.expect(len(left) == 0, "no spool outlives its topic", left)
		return nil
	})(e.run, ctx)

	u := e.hire("backlogged", 0)
	backlog := func(ctx context.Context) error {
		o, err := u.openOutbox(ctx)
		if err == nil {
			_ = o.send(ctx, spoolsOver*tinySpool/spooledSize, spooledSize) // the record tells
		}
		return err
	}
	if err := cmp.Or(err, e.setUp(ctx, lanes), inTurn(ctx, backlog, e.loseAndRecover, backlog)); err != nil {
		return err
	}
	if _, err := u.openOutbox(ctx); err != nil { // which settles its last sends
		return err
	}
	e.employ(ctx, e.hire("latecomer", 1))
	return errors.Join(e.awaitCommitted(ctx, e.client, e.topic), e.noteAll(ctx, e.client, received))
}
