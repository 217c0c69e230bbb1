package datadir

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// chaptersAhead is more than a voter executes past its latest checkpoint.
const chaptersAhead = 3

// ahead finds bundles in the chapters that a store has filed and its voter no longer knows, since that
// came back on a backup. The voter's blocks order them again, and it can name them only by their refs.
type ahead struct {
	voterAt atomic.Pointer[uint64] // the height of its latest checkpoint, once it has said
	voters  atomic.Uint64          // counts its connections

	mu    sync.Mutex // held while a chapter is read through
	names map[key]map[batch.Ref]payloads.Name
}

// VoterAt gives the height of the voter's latest checkpoint, when it connects. It does not block.
func (s *Store) VoterAt(height uint64) {
	s.ahead.voterAt.Store(&height)
	s.ahead.voters.Add(1)
}

// passed notes that the voter has a checkpoint at a height.
func (a *ahead) passed(height uint64) {
	if at := a.voterAt.Load(); at != nil && *at < height {
		a.voterAt.CompareAndSwap(at, &height)
	}
}

// nameAhead returns a bundle's name in one of those chapters. Usually there are none.
func (s *Store) nameAhead(ref batch.Ref) (_ payloads.Name, found bool) {
	a, present := &s.ahead, s.places.present()
	at := a.voterAt.Load()
	if at == nil {
		return payloads.Name{}, false
	}
	unknown := present.beyond(*at).oldest(chaptersAhead)
	if first, _ := unknown.first(); *at == 0 && first.after > 0 {
		unknown = keys{} // an empty voter will jump instead
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.names, func(k key, _ map[batch.Ref]payloads.Name) bool { return !unknown.has(k) })
	for k := range unknown.all() {
		if a.names[k] == nil {
			if a.names == nil {
				a.names = map[key]map[batch.Ref]payloads.Name{}
			}
			a.names[k] = s.readNames(k)
		}
		if n, ok := a.names[k][ref]; ok {
			return n, true
		}
	}
	return payloads.Name{}, false
}

// readNames passes over what it cannot read, which the scrub reports.
func (s *Store) readNames(k key) map[batch.Ref]payloads.Name {
	names := map[batch.Ref]payloads.Name{}
	filed, _ := s.places.open(k)
	if filed == nil {
		return names
	}
	hash, _ := proof.ToHash(filed.chapter)
	for i, p := range filed.places {
		if b, err := s.log.ReadAny(p); err == nil {
			names[b.Ref] = payloads.Name{Ref: b.Ref, Chapter: payloads.Chapter{After: k.after, Height: k.height, Hash: hash}, Index: uint32(i), Size: p.Size}
		}
	}
	return names
}

// A store may have filed chapters of a history that a recovery gave up. It makes their bundles loose
// again. Its voter then files those that the new era kept, and sets the others aside.

// maxLooseAhead is as many loose bundles as may wait for the voter before a further chapter must wait too.
const maxLooseAhead = 4096

// unfileRivals undoes the chapters that share a block with one of the voter's, and are not that one.
func (s *Store) unfileRivals(c payloads.Chapter) error {
	s.filing.Lock()
	defer s.filing.Unlock()
	s.ahead.passed(c.Height)
	for k := range s.places.present().beyond(c.After).all() {
		if k.after >= c.Height {
			break
		}
		if k == keyOfChapter(c) {
			if same, err := s.places.fileOf(c); err != nil {
				return err
			} else if same != nil {
				s.named = s.namedByVoter().with(k)
				continue
			}
		}
		if err := s.unfile(k); err != nil {
			return err
		}
	}
	return nil
}

// unfileAhead undoes the next chapter that followed a rival. The new era may take long to come to its height.
func (s *Store) unfileAhead() error {
	if !s.filing.TryLock() {
		return nil
	}
	defer s.filing.Unlock()
	at, present := s.ahead.voterAt.Load(), s.places.present()
	if s.forked = s.forked && at != nil && present.top() > *at; !s.forked || len(s.Loose()) > maxLooseAhead {
		return nil
	}
	if err := asFull(s.unfile(present.beyond(*at).get(0))); !errors.Is(err, ErrFull) {
		return err
	}
	s.forked = false // until the next rival, since each try reads the whole chapter
	return nil
}

// namedByVoter starts anew for each voter, since the last may have been of a history that was given up.
func (s *Store) namedByVoter() keys {
	if voter := s.ahead.voters.Load(); s.namedBy != voter {
		s.named, s.namedBy = keys{}, voter
	}
	return s.named
}

// SpareGivenUp undoes the next chapter up to a floor that an era or its ancestors gave up, and returns how far Trim may go.
// A voter that comes back after retention has passed such a chapter names no rival for it.
func (s *Store) SpareGivenUp(era *identity.Era, floor uint64) (uint64, error) {
	if era.LastRecovery().Parent == nil {
		return floor, nil
	}
	s.filing.Lock()
	defer s.filing.Unlock()
	expired := s.places.present().upTo(floor)
	for k := range expired.oldest(clearStep).all() {
		if !s.namedByVoter().has(k) && s.givenUp(era, k) {
			return k.after, s.unfileIfRoom(k)
		}
		s.named = s.named.with(k)
	}
	if expired.len() > clearStep {
		floor = expired.oldest(clearStep).top()
	}
	return floor, nil
}

// clearStep bounds the chapters that are looked into at once, since the voter's questions wait for it.
const clearStep = 64

// clearing says that no chapter up to a height was given up by the recovery with some serial, or by an earlier one.
type clearing struct{ serial, height uint64 }

// ClearGivenUp is for a store whose folder is to be deleted. It undoes the next chapter that an era or its ancestors
// gave up, and reports whether the voter has taken every bundle of those. Call it again and again.
func (s *Store) ClearGivenUp(era *identity.Era) (cleared bool, _ error) {
	recovery := era.LastRecovery()
	if recovery.Parent == nil {
		return true, nil
	}
	s.filing.Lock()
	defer s.filing.Unlock()
	if s.cleared.serial != recovery.Serial {
		s.cleared = clearing{serial: recovery.Serial}
	}
	left := s.places.present().beyond(s.cleared.height)
	for k := range left.oldest(clearStep).all() {
		if !s.namedByVoter().has(k) && s.givenUp(era, k) {
			return false, s.unfileIfRoom(k)
		}
		s.cleared.height = k.height
	}
	return left.len() <= clearStep && !slices.ContainsFunc(s.Loose(), func(ref batch.Ref) bool { return uint64(ref.Stream) <= recovery.Serial }), nil
}

func (s *Store) unfileIfRoom(k key) error {
	if len(s.Loose()) > maxLooseAhead {
		return nil
	} else if err := asFull(s.unfile(k)); !errors.Is(err, ErrFull) {
		return err
	}
	return nil
}

// givenUp reports whether a chapter ends above a recovery's cut, with a bundle from before that recovery.
func (s *Store) givenUp(era *identity.Era, k key) bool {
	file, _ := s.places.open(k)
	if file == nil {
		return false
	}
	for i := range slices.Backward(file.places) {
		if b, err := file.read(s.log, i); err == nil {
			for ; era.Parent != nil && uint64(b.Stream) <= era.Serial; era = era.Parent {
				if !era.Upgrade && k.height > era.Proven {
					return true
				}
			}
			break
		}
	}
	return false
}

// unfile removes a chapter's places only once the restart file has its bundles as loose.
func (s *Store) unfile(k key) error {
	file, err := s.places.open(k)
	if file == nil {
		return err
	}
	found := map[batch.Ref]bundlelog.Place{}
	for i, p := range file.places {
		if b, err := file.read(s.log, i); err == nil {
			found[b.Ref] = p
		} else if !IsAbsent(err) {
			return err
		}
	}
	s.forked = true
	s.log.Loosen(found)
	if err := s.writeRestart(s.places.present().without(k.height)); err != nil {
		return err
	}
	return s.places.forget(k)
}
