package datadir

import (
	"cmp"
	"errors"
	"math"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/disk"
)

const (
	// Bundles leave a quarter of the disk free, up to this much.
	maxReserve = 1 << 30
	// Half of that is for votes alone, up to this much. Votes are freed only at a stable
	// checkpoint, so it must hold all that valid blocks can take from one checkpoint to the
	// next, and the block that passes the limit. It holds twice that, since votes go on while
	// a checkpoint is written, and twice again for the votes themselves and half-empty files.
	maxVoteReserve = 4 * (state.MaxBlockBytesPerCheckpoint + control.MaxBlockBytes)

	minBallast = 1 << 20
	// Another program can fill a disk between two calls of Tend, so the ballast does not wait for
	// that. It grows by this much at each call, so that a cluster that is only tried out stays small.
	ballastStep = 128 << 10
)

// reserve is the room that bundles leave for votes, chapters and checkpoints. Other programs
// do not leave it, nor would those three leave each other any, so two ballast files hold part
// of it. The reserve is the FS for all but votes.
type reserve struct {
	*ballast
	votes    *ballast
	voting   bool // a store's folder has no votes
	seen     atomic.Pointer[space]
	voteLog  atomic.Int64 // its bytes at the last tend
	left     atomic.Int64 // what all but votes can still take, and at least 1; 0 before the first tend
	byInodes atomic.Bool  // whether left falls with each file
	// Only tend uses these. votesHad is the most that the vote log and its ballast have
	// held, and grown is what they are to hold even while the disk has plenty of room.
	votesHad, grown int64
}

func newReserve(folder disk.FS, voting bool) *reserve {
	return &reserve{ballast: &ballast{FS: folder, name: "ballast"}, votes: &ballast{FS: folder, name: "ballast-votes"}, voting: voting}
}

// resume must come before any write, given the folder's names.
func (r *reserve) resume(names []string) error {
	err := errors.Join(r.ballast.resume(names), r.votes.resume(names))
	r.grown = max(r.votes.size.Load(), 2*r.size.Load(), minBallast)
	return err
}

// space is the free and total bytes of the disk, and those of the ballast files.
type space struct {
	free, total, held int64
	votes             int64 // of the vote log, which lies in the reserve
	// countsInodes is set if there are only so many, and fewInodes once they are down to their reserve.
	countsInodes, fewInodes bool
	files                   int64 // that can be made before that
}

// usable is the free bytes that new files can take.
func (s space) usable() int64 {
	if s.fewInodes {
		return 0
	}
	return s.free
}

func (s space) reserved() int64 { return min(s.total/4, maxReserve) }

func (s space) forVotes() int64 { return min(s.reserved()/2, maxVoteReserve) }

// room is the free bytes beyond the reserve.
func (s space) room() int64 {
	return s.usable() + min(s.held+min(s.votes, s.forVotes())-s.reserved(), 0)
}

// forNew is the room that new bundles may take. The rest is for mending gaps, which may be
// all that keeps a group from committing, and so retention from freeing anything.
func (s space) forNew() int64 { return s.room() - s.reserved()/2 }

func (r *reserve) measure() (s space, err error) {
	if s.free, s.total, err = r.Space(); err != nil {
		return s, err
	}
	free, total, err := r.Inodes()
	if err == nil {
		kept := min(total/8, maxInodeReserve)
		if s.countsInodes, s.fewInodes, s.files = total > 0, free < kept, max(free-kept, 0); total == 0 {
			s.files = math.MaxInt64
		}
		s.held, s.votes = r.size.Load()+r.votes.size.Load(), r.voteLog.Load()
		r.seen.Store(&s)
	}
	return s, err
}

// lastSeen does not block.
func (r *reserve) lastSeen() space { return *cmp.Or(r.seen.Load(), &space{}) }

// spares reports whether some bytes can be taken without touching the reserve.
func (r *reserve) spares(size int64) bool {
	s, err := r.measure()
	return err == nil && size <= s.room()
}

// beyond returns the bytes and files that can be taken without touching the reserve.
func (r *reserve) beyond() (bytes, files int64) {
	s, err := r.measure()
	if err != nil {
		return 0, 0
	}
	return s.room(), s.files
}

// tend sizes the ballast files, given the bytes of the vote log and of bundles.
func (r *reserve) tend(votes, bundles int64) error {
	r.voteLog.Store(votes)
	s, err := r.measure()
	if err != nil {
		return err
	}
	r.grown = min(r.grown+ballastStep, maxVoteReserve)
	forVotes := min(max(2*votes, r.grown), s.forVotes())
	forRest := min(max(bundles/16, minBallast, min(r.grown, s.forVotes())/2), s.reserved()/2)
	if s.forNew() < s.reserved() {
		forVotes, forRest = s.forVotes(), max(forRest, s.reserved()/4)
	}
	if !r.voting {
		forVotes = 0
	}
	// If another program has left little, each gets a share. What votes once had stays theirs.
	r.votesHad = max(r.votesHad, min(votes+r.votes.size.Load(), forVotes))
	left := s.free + s.held + votes
	forVotes = min(forVotes, max(left/2, r.votesHad))
	// The other file gives way only to votes, since that program would take what it freed.
	forRest = min(forRest, max(left/4, min(r.size.Load(), left-forVotes)))
	r.holdsInodes.Store(s.countsInodes)
	r.votes.holdsInodes.Store(s.countsInodes && r.voting)
	err = errors.Join(r.votes.hold(forVotes-votes, forVotes/16, forVotes/16), r.hold(forRest, forRest/16, forRest/2), r.votes.holdInodes(), r.holdInodes())
	r.votesHad = max(r.votesHad, min(votes+r.votes.size.Load(), forVotes))
	if err == nil {
		s, err = r.measure()
	}
	if err == nil {
		part, short := r.withinInodes(s.free + s.held - max(forVotes-votes, r.votes.size.Load()))
		r.left.Store(max(part, 1))
		r.byInodes.Store(short)
	}
	return err
}

// Tend makes the next files ready, so that no append waits for one, and keeps the
// reserve of space. Calls must not overlap. A broker must stop if one fails.
func (s *Dir) Tend() error {
	s.reserve.topics.Store(int64(min(len(s.latest().floors.GetTopics()), identity.MaxTopics)))
	s.reserve.extracts.Store(s.extractsToCome())
	s.Bundles.shared.tend()
	err := errors.Join(s.Bundles.writeLabel(), s.Votes.Tend(), s.Bundles.compact(), s.Bundles.log.Tend(), s.proveWithheld())
	if s.IsLow() {
		_, shedErr := s.Votes.Shed()
		err = errors.Join(err, shedErr)
	}
	votes, released := s.Votes.Bytes()
	return errors.Join(err, s.Bundles.keepReserve(votes+released))
}

// Tend is like that of a Dir.
func (s *Store) Tend() error {
	s.shared.tend()
	return errors.Join(s.writeLabel(), s.unfileAhead(), s.compact(), s.log.Tend(), s.keepReserve(0))
}

func (s *Store) keepReserve(votes int64) error {
	bundles, _ := s.log.Bytes()
	err := s.reserve.tend(votes, bundles)
	if s.reserve.lastSeen().room() < 0 {
		_, shedErr := s.log.Shed()
		err = errors.Join(err, shedErr)
	}
	return err
}

// MayKeepOldBlocks reports whether there is room for blocks that a stable checkpoint covers.
// It does not block.
func (s *Dir) MayKeepOldBlocks() bool {
	votes, _ := s.Votes.Bytes()
	return !s.IsLow() && votes <= s.reserve.lastSeen().forVotes()/2
}

// loan is the part of the reserve that extracts have taken since a segment was last released.
// Their chapters give back more, but only in whole segments.
type loan struct {
	owed    int64
	bundles int64 // bytes of the segments in use, at the last call
}

// take reports whether an extract may have so many bytes. Half of what the reserve had left
// stays for checkpoints, however little that was. A quarter is enough if the segments
// that wait only for extracts, which have the bytes that are due, will pay it all back.
func (l *loan) take(size int64, r *reserve, bundles, due int64) bool {
	s := r.lastSeen()
	if bundles < l.bundles {
		l.owed = 0
	}
	// No more is owed than the reserve lacks. Segments may have come back, and filled again, between two calls.
	l.owed, l.bundles = min(l.owed, max(-s.room(), 0)), bundles
	owed, left := l.owed+size-max(s.room(), 0), s.free+r.size.Load()-size
	if owed > max(left, min(3*left, due)) {
		return false
	}
	l.owed = owed
	return true
}
