package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

var errLateStart = errors.New("the steps before it are missing")

// checkStart fails unless the archive has all steps since its member was listed, but for those that have expired.
func (t *Topic) checkStart(ctx context.Context) error { return t.checkAbove(ctx, t.listing().From) }

func (t *Topic) checkAbove(ctx context.Context, height uint64) error {
	last := t.head.Attested.Attested.Answer.GetLanes()
	lacks := chapter.Bounds{After: last.GetHeight(), Since: cmp.Or(last.GetTopic().GetRetention().GetNext().GetSince(), t.Time)}
	if h := t.head; h.End > 0 && h.First == h.End {
		lacks = chapter.Bounds{After: h.Last.Height, Since: h.Last.Time}
	} else if h.End > 0 {
		oldest, err := t.Step(ctx, t.head.First)
		if err != nil {
			return err
		} else if t.keptNothing() && t.kept(oldest.Height) { // the head's origin is only its archiver's word
			return t.changed(headObject)
		}
		lacks = oldest.Bounds
	}
	expired := t.listing().Expired
	if age := t.Config.ArchiveAge; age > 0 {
		expired = max(expired, t.latest-age)
	}
	if lacks.After > height && (expired == 0 || min(lacks.Since, t.redated(lacks.After, lacks.Since)) > expired) {
		return fmt.Errorf("%s/%s: the archive starts at %s, and %w", t.name, headObject, moment(lacks.Since), errLateStart)
	}
	return nil
}

func (t *Topic) listing() *wire.ArchiveStanding {
	return listing(t.head.Attested.Attested.Answer.GetLanes().GetTopic().GetRetention(), t.Member)
}

// listing holds a member that has none to the latest, or else it could sign for an archive that starts anywhere.
func listing(r *wire.TopicRetention, m wire.MemberID) *wire.ArchiveStanding {
	latest := &wire.ArchiveStanding{From: math.MaxUint64}
	for i, listed := range r.GetArchives() {
		if wire.MemberID(listed.Member) == m {
			return listed
		} else if i == 0 || listed.From > latest.From {
			latest = listed
		}
	}
	return latest
}

// owed returns the topics that list any of an archive's signers, or all if none does. The rest came with a copy, and no archiver adds to them.
func owed(topics []*Topic) []*Topic {
	listed := slices.DeleteFunc(slices.Clone(topics), func(t *Topic) bool {
		return !lists(t.Config, topics...) && !lists(t.Cluster.Topic(wire.TopicID(t.Config.Id)), topics...)
	})
	if len(listed) == 0 {
		return topics
	}
	return listed
}

// Report is what Verify found of one topic.
type Report struct {
	Topic, Member string
	// It has the events after Since, and up to Through.
	Since, Through       time.Time
	Steps, Events, Bytes uint64
	// Unindexed counts the steps that no index covers, and Unchecked those whose index of encrypted events the keys could not check.
	Unindexed, Unchecked uint64
	GivenUp              bool
}

// Check says how to verify an archive.
type Check struct {
	// Through, unless it is 0, is a time that every topic's head must reach.
	Through int64
	// Owner, unless it is empty, is the member whose archive this is known to be.
	Owner   string
	Keys    Keys
	Barring Barring
	// Backup has any backup in pieces read too. A folder keeps its own as plain files, which only their owner may read.
	Backup bool
	// Progress gets the steps that are done, and their total.
	Progress func(done, total uint64)
}

// Verify reads a whole archive, and builds its indexes again. It returns an error for each object that is missing, changed or out of date.
func Verify(ctx context.Context, b bucket.Bucket, chain *identity.Chain, check Check) (reports []Report, _ []error) {
	topics, faults := openAll(ctx, b, chain)
	v := &verifier{Check: check, faults: faults, seed: maphash.MakeSeed(), tick: ticker(topics, check.Progress)}
	for _, t := range owed(topics) {
		if check.Through != 0 && !t.reaches(check.Through) && !t.endedBy(check.Through, topics) {
			v.note(fmt.Errorf("%w, and --through says how far it must reach", t.endsBefore(check.Through)))
		}
	}
	for _, t := range topics {
		r := Report{Topic: t.name, Member: t.Cluster.Member(t.Member).GetName(), Since: utc(t.Time), Through: utc(t.Time), Steps: t.End - t.First}
		r.GivenUp = t.keptNothing()
		v.note(t.CheckRevoked(check.Barring))
		v.note(cmp.Or(t.checkStart(ctx), v.checkSigner(ctx, t)))
		opener := t.Opener(check.Keys)
		for _, s := range t.stretches(t.First, t.End) {
			if err := v.verify(ctx, t, s, opener, &r); err != nil {
				return reports, append(v.faults, err)
			}
		}
		reports = append(reports, r)
	}
	if check.Backup {
		for _, t := range topics { // whose heads may know of a later recovery
			chain, _ = chain.Follow(t.head.Chain...)
		}
		v.note(backupsIn(b, chain).verify(ctx))
	}
	return reports, v.faults
}

// checkSigner fails for an archive that is whole only if it is its signer's. With the bucket, a member that was listed later could otherwise drop another's first years.
func (v *verifier) checkSigner(ctx context.Context, t *Topic) error {
	signer := t.Cluster.Member(t.Member).GetName()
	for _, other := range t.head.Attested.Attested.Answer.GetLanes().GetTopic().GetRetention().GetArchives() {
		if signer == v.Owner || other.From >= t.listing().From {
			continue
		} else if err := t.checkAbove(ctx, other.From); errors.Is(err, errLateStart) {
			return fmt.Errorf("%w, unless it is that of %s, which signed it and was listed later than %s: if it is, give that as --archived-by",
				err, signer, t.Cluster.Member(wire.MemberID(other.Member)).GetName())
		} else if err != nil {
			return err
		}
	}
	return nil
}

// ticker returns what counts one step of some topics as done.
func ticker(topics []*Topic, progress func(done, total uint64)) func() {
	var done, total uint64
	for _, t := range topics {
		total += t.End - t.First
	}
	return func() {
		if done++; progress != nil {
			progress(done, total)
		}
	}
}

type verifier struct {
	Check
	faults []error
	seed   maphash.Seed
	tick   func()
}

// note keeps a fault once, though all the steps under a tile meet it.
func (v *verifier) note(fault error) {
	if recent := v.faults[max(len(v.faults)-tileWidth, 0):]; fault != nil && !slices.ContainsFunc(recent, func(old error) bool { return old.Error() == fault.Error() }) {
		v.faults = append(v.faults, fault)
	}
}

// tally stands for the set of one step's entries, in three parts. The seed is fresh, so no archiver can aim at a sum.
type tally struct{ public, unopened, secret uint64 }

func (v *verifier) add(t *tally, e entry) {
	switch hash := maphash.Comparable(v.seed, e&^placeMask|entry(e.lane())); {
	case e&secretTerm != 0:
		t.secret += hash
	case e&^placeMask == unopenedTerm:
		t.unopened += hash
	default:
		t.public += hash
	}
}

// verify returns only an error that is no fault of one object.
func (v *verifier) verify(ctx context.Context, t *Topic, s stretch, opener *Opener, r *Report) error {
	var stored []tally
	if s.index == nil {
		r.Unindexed += s.end - s.first
	} else if err := t.consult(ctx, s.index, func(x *wire.ArchiveIndex) error {
		stored = make([]tally, s.end-s.first)
		return all(flat(t.scan(ctx, x, 0, math.MaxUint64)), func(e entry) {
			if n := x.First + e.step(); s.first <= n && n < s.end {
				v.add(&stored[n-s.first], e)
			}
		})
	}); err != nil {
		if stored = nil; !isFault(err) {
			return err
		} else if !t.hasExpired(ctx, s.end-1) {
			v.note(err)
		}
	}

	x := indexer{scheme: s.index.GetScheme(), secret: secretOf(s.index.GetScheme(), t.name, v.Keys.Held), decrypt: opener.Open}
	return v.loadEach(ctx, t, s.first, s.end, func(_ context.Context, l loaded) (func(), error) {
		var built tally
		entries, err := x.index(l.whole)
		for _, e := range entries {
			v.add(&built, e)
		}
		i, since, events, bytes := l.n-s.first, l.Since, uint64(l.Events()), uint64(len(l.object)+8*len(entries))
		return func() {
			r.Since, r.Events, r.Bytes = utc(min(r.Since.UnixNano(), since)), r.Events+events, r.Bytes+bytes
			switch {
			case stored == nil || stored[i] == built:
			case stored[i].public == built.public && stored[i].unopened != built.unopened:
				r.Unchecked++
			default:
				v.note(fmt.Errorf("%w: it is not the index of its steps", t.changed(indexObject(s.index, 0))))
			}
		}, err
	})
}

// loaded is a checked step, and its object.
type loaded struct {
	n uint64
	whole
	object []byte
}

// loadEach calls use on several sound steps at once, and then in order the functions that it returns.
func (v *verifier) loadEach(ctx context.Context, t *Topic, first, end uint64, use func(context.Context, loaded) (func(), error)) error {
	type opened struct {
		n    uint64
		step *Step
		err  error
	}
	steps := inOrder(ctx, between(first, end), eighth, func(ctx context.Context, n uint64) (opened, error) {
		step, err := t.Step(ctx, n)
		return opened{n, step, err}, nil
	})
	weight := func(o opened) int64 { return window/16 + int64(cmp.Or(o.step, &Step{}).Seal.GetDisk()>>24) }
	return all(inOrder(ctx, steps, weight, func(ctx context.Context, o opened) (func(), error) {
		l, err := loaded{n: o.n}, o.err
		if err == nil {
			l.whole, l.object, err = o.step.load(ctx)
		}
		switch {
		case err == nil:
			return use(ctx, l)
		case !isFault(err):
			return nil, err
		case t.hasExpired(ctx, o.n):
			err = nil
		}
		return func() { v.note(err) }, nil
	}), func(count func()) {
		count()
		v.tick()
	})
}

// hasExpired reports whether a later head has let a step go.
func (t *Topic) hasExpired(ctx context.Context, n uint64) bool {
	if t.Config.ArchiveAge == 0 {
		return false
	}
	later, err := Open(ctx, t.bucket, t.chain, t.name)
	return err == nil && idOf(later.head.Origin) == idOf(t.head.Origin) && n < later.First && later.checkStart(ctx) == nil
}
