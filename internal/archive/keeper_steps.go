package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// A round starts steps for so long, and looks so many ahead for each part, so that the head follows closely.
	roundTime  = 5 * time.Second
	stepsAhead = 64
	maxJobs    = 32
)

var errDiverged = errors.New("the archive's last step is not of this cluster's history")

// job is a step to store.
type job struct {
	id           stepID
	height, disk uint64
	// seal is nil if only the bucket has the step, and previous if the step is the archive's first.
	seal, previous *wire.ExtractSeal
	first          bool
	seen           time.Time
	note           *wire.ArchiveNote // once it is stored
}

func (j *job) noteObject() string { return fmt.Sprintf("notes/%d-%x", j.id.number, j.id.hash[:16]) }

// turn decides whose part a step is.
func (id stepID) turn() uint64 { return cmp.Or(id.number, le.Uint64(id.hash[:])) }

// listSteps goes back from the open step to the last that is known. Each seal names the one before, so all are
// true. Below what brokers keep, it goes on in the bucket, which may have more than its head says.
func (k *keeper) listSteps(ctx context.Context, later *wire.ExtractSeal, floor uint64) error {
	last := k.draft.head.Last
	tip := &job{id: idOf(last), height: last.GetHeight(), seal: last}
	if len(k.pending) > 0 {
		tip = k.pending[len(k.pending)-1]
	}
	var found []*job
	var broken error
	for later.GetAfter() > tip.height {
		j, err := &job{id: idBefore(later), height: later.After}, client.ErrTrimmed
		gone, voted := k.draft.lostAt(j.height).StepsAround(wire.TopicID(k.draft.Config.Id), j.height)
		if j.height > floor && !voted {
			j.seal, err = k.Source.Seal(ctx, wire.TopicID(k.draft.Config.Id), j.height)
		}
		seal := j.seal
		if errors.Is(err, client.ErrTrimmed) {
			var s *Step
			if s, err = k.draft.openStep(ctx, j.id); isFault(err) && voted && j.height > floor {
				// No later seal proves the steps before those, so this archive takes them and ends there.
				found, later, broken = nil, &wire.ExtractSeal{After: gone.After, Previous: gone.Previous.OrNil()}, fmt.Errorf(
					"the steps from block %d to %d are voted lost, so this archive ends before them: fetch them from another with tallylog archive copy, "+
						"or vote the member off the topic's list and on again, and start an archive at a new URL", gone.After, gone.Height)
				continue
			} else if isFault(err) {
				break
			}
			seal = s.Seal
		}
		// The newest step is often described a moment before the broker has filed it.
		if k.unfiled = err != nil && len(found) == 0 && !k.unfiled; k.unfiled {
			return nil
		}
		if err != nil {
			k.unfiled = true
			return err
		} else if !extract.Is(seal, j.id.hash) {
			return fmt.Errorf("this member's broker gave a false seal for block %d", j.height)
		}
		j.id, j.disk, found, later = idOf(seal), seal.Disk, append(found, j), seal
	}
	switch {
	case tip.height > 0 && later.GetAfter() > tip.height:
		return fmt.Errorf("the archive has fallen behind, and brokers no longer keep the steps from block %d to %d: fetch them from another with tallylog archive copy", tip.height, later.After)
	case tip.height > 0 && idBefore(later).hash != tip.id.hash && (len(found) > 0 || later.GetAfter() == tip.height):
		return errDiverged
	}
	for _, j := range slices.Backward(found) {
		j.previous, j.first = tip.seal, tip.height == 0
		k.pending, tip = append(k.pending, j), j
	}
	return broken
}

// storeSteps stores this part's, or with none left those that are overdue. It then moves the draft past all that are stored.
func (k *keeper) storeSteps(ctx context.Context) (err error) {
	var own, late []*job
	ahead := k.pending[:min(len(k.pending), stepsAhead*int(k.Parts))]
	for _, j := range ahead {
		if j.seen = cmp.Or(j.seen, time.Now()); j.note == nil && j.id.turn()%k.Parts == k.Part {
			own = append(own, j)
		} else if j.note == nil && k.due(j.id.turn(), j.seen, k.Overdue) {
			late, k.stoodIn[j.id.turn()%k.Parts] = append(late, j), time.Now()
		}
	}
	failed := k.work(ctx, append(own, late...), k.Parts > 1)
	var notes []*wire.ArchiveNote
	for note, err := range inOrder(ctx, each(ahead), eighth, func(ctx context.Context, j *job) (*wire.ArchiveNote, error) {
		if j.note == nil && k.Parts > 1 {
			j.note = k.readNote(ctx, j)
		}
		return j.note, nil
	}) {
		if err != nil || note == nil {
			break
		}
		notes = append(notes, note)
	}
	if err := k.advance(ctx, notes); err != nil {
		return err
	}
	for _, j := range k.pending[:len(notes)] {
		if h := k.draft.head; k.Parts > 1 {
			h.Spent = append(h.Spent, j.noteObject())
		}
	}
	if k.pending = k.pending[len(notes):]; errors.Is(failed, client.ErrTrimmed) {
		k.pending = nil
	}
	return failed
}

// weightOf is what a step takes of the memory, where its extract and its object are together.
func (a *Archiver) weightOf(disk uint64) int64 {
	return min(max(2*int64(disk), a.Memory/maxJobs), a.Memory)
}

// work does as many jobs as it can start in one round.
func (k *keeper) work(ctx context.Context, jobs []*job, shared bool) error {
	if len(jobs) == 0 {
		return nil
	}
	var group errgroup.Group
	x := k.indexer(ctx)
	var began time.Time
	for _, j := range jobs {
		weight := k.weightOf(j.disk)
		if k.memory.Acquire(ctx, weight) != nil {
			break
		} else if began = cmp.Or(began, time.Now()); time.Since(began) > roundTime {
			k.memory.Release(weight)
			break
		}
		group.Go(func() error {
			defer k.memory.Release(weight)
			if shared {
				if j.note = k.readNote(ctx, j); j.note != nil {
					return nil
				}
			}
			note, err := k.store(ctx, j, x)
			if err == nil && shared {
				_, err = k.putSigned(ctx, k.folder, j.noteObject(), domainNote, note)
			}
			if err == nil {
				j.note = note
			}
			return err
		})
	}
	return group.Wait()
}

// readNote returns nil unless one of the member's archivers says that it has stored the step.
func (k *keeper) readNote(ctx context.Context, j *job) *wire.ArchiveNote {
	signed, note := &wire.ArchiveSigned{}, &wire.ArchiveNote{}
	b, err := k.get(ctx, j.noteObject(), 0, maxFront)
	if err != nil || wire.Decode(b, signed) != nil || wire.MemberID(signed.Member) != k.Credential.Member || !vouched(k.draft.Cluster, domainNote, signed) ||
		wire.Decode(signed.Body, note) != nil || !extract.Is(note.Seal, j.id.hash) || note.Index == nil || len(note.Starts) > 0 && !j.first {
		return nil
	}
	return note
}

// store puts a step in the bucket, unless it is there and sound, and then its index.
func (k *keeper) store(ctx context.Context, j *job, x indexer) (*wire.ArchiveNote, error) {
	var w whole
	s, err := k.draft.openStep(ctx, j.id)
	if err == nil && !s.follows && !j.first {
		err = s.changed
	} else if err == nil {
		k.found.Store(true)
		w, _, err = s.load(ctx)
	}
	if isFault(err) && j.seal != nil {
		s, w, err = k.fetch(ctx, j)
	}
	if err != nil {
		return nil, err
	}
	entries, err := x.index(w)
	if err != nil {
		return nil, err
	}
	encoded := slices.Grow(slices.Clone(j.id.hash[:]), 8*len(entries))
	for _, e := range entries {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(e))
	}
	id := sha256.Sum256(encoded)
	note := &wire.ArchiveNote{
		Seal: s.Seal, Index: &wire.ArchiveIndex{End: 1, Scheme: x.scheme, Id: id[:16]}, Aids: w.aids(k.draft.Cluster.Version()), Starts: s.unprovedStarts(),
	}
	atomic.AddUint64(&k.progress.Stored, 8*uint64(len(entries)))
	return note, k.writeIndex(ctx, note.Index, each([][]entry{entries}))
}

// fetch brings a step from the member's servers to the bucket.
func (k *keeper) fetch(ctx context.Context, j *job) (s *Step, w whole, err error) {
	previous := j.previous
	if previous == nil && !j.first {
		if s, err = k.draft.openStep(ctx, idBefore(j.seal)); err != nil {
			return nil, w, err
		}
		previous = s.Seal
	}
	if err = k.fetching.Acquire(ctx, 1); err == nil {
		w.Summary, w.body, err = k.Source.Extract(ctx, j.seal)
		k.fetching.Release(1)
	}
	if err != nil {
		return nil, w, err
	}
	s, err = k.putStep(ctx, w, previous, j.first)
	return s, w, err
}

// putStep fails with ErrTrimmed if the step does not go on from the previous one, unless it is to be the first.
func (k *keeper) putStep(ctx context.Context, w whole, previous *wire.ExtractSeal, first bool) (s *Step, err error) {
	id, object := idOf(w.Seals[0]), w.encode(previous)
	if s = (&Step{sections: []int64{0}}); !s.parseFront(object[4:][:le.Uint32(object)], id.hash) || !s.follows && !first {
		return nil, fmt.Errorf("part of the step at block %d is %w: fetch it from another archive with tallylog archive copy", w.Height, client.ErrTrimmed)
	}
	if err = k.put(ctx, id.object(), object); err == nil {
		atomic.AddUint64(&k.progress.Steps, 1)
		atomic.AddUint64(&k.progress.Bytes, uint64(w.Table.Offset))
		atomic.AddUint64(&k.progress.Stored, uint64(len(object)))
	}
	return s, err
}

// indexer keeps the fields and the secret of the archive's newest index, since only those that are alike can be merged.
func (k *keeper) indexer(ctx context.Context) indexer {
	var last *wire.ArchiveScheme
	if all := k.draft.head.Indexes; len(all) > 0 {
		last = all[len(all)-1].Scheme
	}
	c, keys, fields := k.draft.Cluster, k.Keys(), slices.Clone(k.Fields)
	x := indexer{scheme: &wire.ArchiveScheme{}}
	for _, field := range last.GetFields() {
		fields = append(fields, Field(field))
	}
	for _, field := range union(fields) {
		x.scheme.Fields = append(x.scheme.Fields, []byte(field))
	}
	for _, key := range []identity.TopicKey{{Public: last.GetKey(), Generation: last.GetGeneration()}, identity.KeyInForce(c.Member(keys.Member), k.name)} {
		if x.secret = secretOf(&wire.ArchiveScheme{Key: key.Public, Generation: key.Generation}, k.name, keys.Held); x.secret != nil {
			x.scheme.Key, x.scheme.Generation = key.Public, key.Generation
			break
		}
	}
	var asking singleflight.Group
	var answers sync.Map
	reader := private.NewReader(keys.Member, keys.Held, nil)
	x.decrypt = func(e lane.Event, origin lane.Origin) (lane.Event, private.EventKey, error) {
		return reader.OpenAsked(c, e, origin, func(_ wire.TopicID, version uint64) (*wire.Readership, error) {
			id := aidID{version: version}
			if aid := k.draft.aid(id); aid != nil || version == 0 || version > c.Version() {
				return aid.GetAnswer().GetReadership(), nil
			}
			readers, err, _ := asking.Do(fmt.Sprint(version), func() (any, error) {
				if readers, ok := answers.Load(version); ok {
					return readers, nil
				}
				aid, err := k.Source.Ask(ctx, id.query(origin.Height, e))
				if err == nil {
					answers.Store(version, aid.Answer.Readership)
				}
				return aid.GetAnswer().GetReadership(), err
			})
			return readers.(*wire.Readership), err
		})
	}
	return x
}
