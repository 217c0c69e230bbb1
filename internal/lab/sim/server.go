package sim

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// ampleDisk is more room than any run needs.
const ampleDisk = 1 << 40

// server is a machine that has a broker's key and a data folder: a voter's or a store's.
type server struct {
	*node
	of              *brokerNode
	backups         []simhost.Snapshot
	syncMayFail     bool
	full, staysFull bool
}

func (r *run) newServer(of *brokerNode, address string, credential *identity.Credential, program func(*simhost.Process, *identity.Trust)) *server {
	s := &server{node: r.newNode(address, credential, program), of: of}
	s.SyncTime = r.plan.syncTime
	if of.character == forgetful || of.character.honest() && r.plan.spoolBytes > 0 {
		s.watchFeed()
	}
	return s
}

func (s *server) config(p *simhost.Process, trust *identity.Trust) broker.Config {
	return broker.Config{
		Loop: p.Loop, Network: p.Network, Disk: p.Disk, Log: p.Log,
		Genesis: s.run.keys.Cluster, Trust: trust, Credential: s.credential, Notary: s.of.notary, Archive: bucket{&s.run.archives, s.credential.Member},
		CacheBytes: s.run.plan.cacheBytes, SpoolBytes: s.run.plan.spoolBytes, Audit: s.run.witness.noteExecuted, Fatal: func(err error) { s.stopped(p, err) },
	}
}

// corrupt has a liar's server tell the plan's lies.
func (s *server) corrupt(config *broker.Config) {
	if r := s.run; s.of.character == lying {
		config.Network, config.Disk = liar.Wrap(liar.Config{
			Loop: config.Loop, Network: s.of.liarsNetwork(config.Network), Disk: config.Disk,
			Trust: config.Trust, Credential: s.credential, Notary: config.Notary,
			Lies: r.plan.lies, Gang: r.gang(), Tally: &r.lies,
			Active: func() bool {
				_, candidate := config.Trust.Cluster().Roster().Candidate() // which waits until it has its seat
				return r.Elapsed() >= r.plan.honestFor && candidate != s.of.member
			},
		})
	}
}

// gang is the plan's, with the liars that have joined since.
func (r *run) gang() []wire.MemberID {
	gang := r.plan.gang()
	for _, b := range r.brokers {
		if b.character == lying && !slices.Contains(gang, b.member) {
			gang = append(gang, b.member)
		}
	}
	return gang
}

// stopped judges why a server gave up.
func (s *server) stopped(p *simhost.Process, err error) {
	if !p.Alive() {
		return // it saw its own power fail
	}
	p.Log.Warn("stopped", "error", err)
	p.Kill()
	s.keepDown(superviseEvery)
	switch b := s.of; {
	case s.syncMayFail && errors.Is(err, syscall.EIO):
	case s == b.server && s.run.upgrade.leftBehind(b, err):
	case s == b.server && b.leftOut && s.run.witness.retired && errors.Is(err, order.ErrGivenUp):
		b.leftOut = false // the step that the message gives must work at once, whatever its cluster file
		s.run.result.Fired["given-up-folder"]++
		s.wipe(superviseEvery)
	case errors.Is(err, identity.ErrLeft):
		b.retire()
	case b.character != lying:
		s.run.violate(StaysUp, "%s stopped: %v", s.Address, err)
	}
}

func (s *server) perish() {
	r := s.run
	r.log.Warn("fault", "kind", "death", "where", s.Address)
	r.result.Fired["death"]++
	s.gone = true
	if s.alive() {
		pick(r.rand, []func(){s.kill, s.PowerLoss, s.process.Freeze})()
	}
}

func (s *server) backUp() {
	if c := s.of.character; c != sound && c != doomed && !s.run.calm {
		if c != lying { // a liar is never rolled back, and in a long run its backups took half of the time
			s.backups = append(s.backups, s.Disk.Snapshot())
		}
		s.run.After(between(s.run.rand, 200*time.Millisecond, 2*time.Second), s.backUp)
	}
}

func (s *server) failSync(time.Duration) {
	s.syncMayFail = true
	s.Disk.FailSyncAt(1 + s.run.rand.IntN(6))
}

func (s *server) slowDisk(lasts time.Duration) { swell(s.run, &s.SyncTime, lasts) }

func (s *server) fillDisk(lasts time.Duration) {
	free, total, err := s.Disk.Mount().Space()
	if err == nil && s.alive() {
		s.Disk.SetCapacity(max(total-free, page) + s.run.rand.Int64N(1<<s.run.rand.IntN(22)))
		s.full = true
		s.run.undoAfter(lasts, func() {
			if s.full = s.staysFull; !s.full {
				s.Disk.SetCapacity(ampleDisk)
			}
		})
	}
}

// hindered reports whether a fault keeps the server from writing and answering at once.
func (s *server) hindered() bool {
	return s.full || s.SyncTime > s.run.plan.syncTime || s.Latency > 0 || !s.alive() || s.process.Frozen()
}

func (s *server) wipe(lasts time.Duration) {
	s.Disk.Wipe()
	s.keepDown(lasts)
}

func (s *server) rot(time.Duration) {
	s.run.log.Info("flipped a bit", "where", s.Address, "file", s.Disk.Rot())
	if s.run.rand.IntN(2) == 0 {
		s.kill()
	}
}

// rollBack puts an old copy of the disk in place. An honest operator marks a voter's.
func (s *server) rollBack(lasts time.Duration) {
	if b, backup := s.of, pick(s.run.rand, s.backups); s == b.server && b.character == forgetful {
		b.restoreMarked(backup)
	} else {
		s.Disk.Restore(backup)
	}
	s.keepDown(lasts)
}

func (s *server) files(prefix string) []string {
	names, _ := s.Disk.Mount().List() // a fresh mount cannot fail
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

// place is a byte of a file. The zero place is none.
type place struct {
	file string
	at   int
}

// find returns the first place where the files of a kind hold some bytes.
func (s *server) find(prefix string, content []byte) place {
	for _, name := range s.files(prefix) {
		data, err := disk.ReadFile(s.Disk.Mount(), name)
		if at := bytes.Index(data, content); err == nil && at >= 0 {
			return place{name, at}
		}
	}
	return place{}
}

// flipIn damages the place that find returns, at so many bytes in.
func (s *server) flipIn(prefix string, content []byte, in int) {
	if p := s.find(prefix, content); p != (place{}) {
		s.Disk.FlipBit(p.file, int64(p.at+in))
		s.run.log.Info("flipped a bit", "where", s.Address, "file", p.file)
	}
}
