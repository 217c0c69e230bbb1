package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

const (
	// maxSwept is how many expired steps one round deletes.
	maxSwept = 1024
	// maxSpent bounds a head if the bucket refuses to delete.
	maxSpent = 1 << 15
)

var (
	errOvertaken = errors.New("another archiver has stored a head")
	errMissed    = errors.New("the archive has no step, and brokers no longer keep those that it lacks: fetch them from another with tallylog archive copy, or vote it off the topic's list and on again")
)

// advance adds the next steps to the draft, or with an error none of them.
func (k *keeper) advance(ctx context.Context, notes []*wire.ArchiveNote) error {
	if len(notes) == 0 {
		return nil
	}
	t := *k.draft
	t.head = proto.CloneOf(t.head)
	h := t.head
	h.LastFront = nil
	var early []byte
	for _, note := range notes {
		for _, q := range note.Aids {
			if t.aid(aidOf(q)) == nil {
				aid, err := k.Source.Ask(ctx, q)
				if h.Aids = append(h.Aids, aid); err != nil {
					return err
				}
			}
		}
		if h.End == 0 {
			h.Origin, h.Starts = note.Seal, note.Starts
		}
		x := proto.CloneOf(note.Index)
		x.First, x.End = h.End, h.End+1
		if h.Last, h.End, h.Indexes = note.Seal, x.End, append(h.Indexes, x); !extract.HasTrees(note.Seal) {
			seal := wire.Encode(note.Seal)
			h.Early, early = h.End, append(binary.AppendUvarint(early, uint64(len(seal))), seal...)
		} else if err := t.grow(ctx); err != nil {
			return err
		}
	}
	if err := t.listEarly(ctx, k.draft, early); err != nil {
		return err
	}
	k.draft.head, k.dirty = h, true
	return nil
}

// rollBack cuts off the steps that a recovery may have given up, and reports whether the rest can be built on.
// Their objects stay, with a copy of the head that has them.
func (t *Topic) rollBack(ctx context.Context) (usable bool, err error) {
	h := t.head
	if t.kept(h.Last.GetHeight()) {
		return true, nil
	}
	end, err := t.keptEnd(ctx)
	if err == nil {
		err = t.setAside(ctx)
	}
	if err != nil || end <= h.First {
		return false, err
	}
	last, err := t.Step(ctx, end-1)
	if err != nil {
		return false, err
	}
	h.Indexes = slices.DeleteFunc(h.Indexes, func(x *wire.ArchiveIndex) bool { return x.End > end })
	h.Aids = slices.DeleteFunc(h.Aids, func(aid *wire.Attested) bool { return aid.Query.GetHeight() > last.Height })
	if end <= h.Early {
		return true, t.cutEarly(ctx, end, last.Seal)
	}
	return true, t.cutTree(ctx, end, last.Seal)
}

// keptEnd returns the first step that a recovery may have given up, or End.
func (t *Topic) keptEnd(ctx context.Context) (uint64, error) {
	return t.search(ctx, func(e edge) bool { return !t.kept(e.height) })
}

// setAside keeps a copy of a head that has given-up steps.
func (t *Topic) setAside(ctx context.Context) error {
	return t.put(ctx, fmt.Sprintf("%s-given-up-%x", headObject, idOf(t.head.Last).hash.OrNil()[:16]), t.stored)
}

// votedAge returns the archive_age to go by, given the topic's. If a recovery has given up a vote for a longer one, members
// could not repeat that before the steps were gone. So it stands until they have voted on the age again.
func (k *keeper) votedAge(ctx context.Context, age int64) int64 {
	h := k.draft.head
	next := &wire.ArchiveAge{Age: age, Recovery: k.draft.Cluster.Era().LastRecovery().Serial}
	if seen := h.Age; seen != nil && seen.Recovery != next.Recovery && age > 0 && (seen.Age == 0 || seen.Age > age) && (seen.RevertedBy != next.Recovery || seen.Reverted == age) {
		if next = (&wire.ArchiveAge{Age: seen.Age, Recovery: seen.Recovery, Reverted: age, RevertedBy: next.Recovery}); seen.Reverted == 0 {
			k.Log.WarnContext(ctx, "archive_age is shorter since a recovery, so the longer one holds until a vote changes it", "topic", k.name)
		}
	}
	h.Age, k.dirty = next, k.dirty || !proto.Equal(h.Age, next)
	return next.Age
}

// expire lets go of the steps that are past an age, both by the time that brokers attest to have passed and by this machine's clock.
// It stops at the first that a group has yet to replay.
func (k *keeper) expire(ctx context.Context, age int64, now *wire.TopicRetention) error {
	t, h := k.draft, k.draft.head
	if age == 0 || h.First == h.End || h.Attested == nil || t.mayBeReplayedUnseen() || identity.RetentionPaused(t.Cluster) {
		return nil
	}
	steady := t.dates
	kept := func(e edge) bool {
		for number, offset := range now.GetReplayedFrom() {
			if e.offset(uint32(number)) > offset {
				return true
			}
		}
		// Whoever verifies the archive goes by the head's dates.
		date := max(t.redated(e.height, e.time), steady.redated(e.height, e.time))
		return e.height > h.Attested.Attested.Query.Height || date > min(t.latest, time.Now().UnixNano())-age
	}
	oldest, err := t.probe(ctx, h.First)
	if err != nil || oldest.fault == nil && kept(oldest.end()) {
		return err
	} else if !t.known {
		if steady, err = k.askJumps(ctx); !steady.known {
			return err
		}
	}
	first, err := t.search(ctx, kept)
	if first == h.End {
		last, err := t.Step(ctx, first-1)
		if err != nil {
			return err
		}
		h.LastFront = last.front
	}
	if first > h.First {
		h.First, k.dirty = first, true
	}
	if t.cover(h.Indexes); isFault(err) { // which the audit deals with
		return nil
	}
	return err
}

// mayBeReplayedUnseen is for the fifth rules, which do not say what groups need. Only one that was given a start can be in an archive.
func (t *Topic) mayBeReplayedUnseen() bool {
	return t.Cluster.Rules() < identity.SixthRules &&
		slices.ContainsFunc(t.Cluster.Config.Groups, func(g *wire.Group) bool { return g.Topic == t.Config.Id && len(g.Start) > 0 })
}

// publish has the draft attested, stores it, and claims it.
func (k *keeper) publish(ctx context.Context, floor uint64, now *wire.TopicRetention) error {
	t, h := k.draft, k.draft.head
	height, from := h.Last.GetHeight(), listing(now, t.Member).From
	missed := h.End == 0 && now.GetNext().GetAfter() > from && now.GetNext().GetAfter() <= floor
	if len(k.pending) == 0 && (missed || h.End == 0 && now.GetNext().GetAfter() <= from || idOf(h.Last).hash == idBefore(now.GetNext()).hash) {
		height = now.GetCheckpoint()
	}
	if height == 0 || k.rests() && (k.Patience == 0 || height <= h.Attested.GetAttested().GetQuery().GetHeight()) {
		return nil
	}
	attested, err := k.Source.Attest(ctx, wire.TopicID(t.Config.Id), height)
	switch trimmed := errors.Is(err, client.ErrTrimmed); {
	case trimmed && missed:
		return errMissed
	case trimmed:
		return k.renew(ctx)
	case err != nil:
		return err
	}
	if bare := (&Topic{Cluster: t.Cluster, Member: t.Member, head: &wire.ArchiveHead{Attested: attested}}); missed {
		if bare.describe(); bare.checkStart(ctx) != nil { // else they are all past their age
			return errMissed
		}
	}
	if err := k.putAttested(ctx, attested); err != nil || h.End == 0 || h.Lacking > 0 {
		return err
	}
	if k.lateStart = nil; h.First == 0 && h.Origin.After > from {
		if err := t.checkStart(ctx); err != nil {
			k.lateStart = fmt.Errorf("%w, so it claims nothing: fetch them from another with tallylog archive copy, or vote it off the topic's list and on again", err)
			return k.lateStart
		}
	}
	if k.unread == 0 {
		err = k.Source.Claim(ctx, h.Last, attested)
	}
	k.dirty = err != nil || k.unread > 0
	return err
}

// putAttested stores the draft under a new answer, which must be about its last step.
func (k *keeper) putAttested(ctx context.Context, attested *wire.AttestedSeal) error {
	t, h := k.draft, k.draft.head
	if !slices.Equal(attested.Opening, t.Cluster.Era().Opening) || h.End > 0 && !slices.Equal(attested.Attested.Answer.Seal, idOf(h.Last).hash.OrNil()) {
		return errDiverged
	}
	return k.putHead(ctx, attested)
}

// renew has the present voters sign again what they can no longer look up, unless the draft has moved on from it.
func (k *keeper) renew(ctx context.Context) error {
	h := k.draft.head
	if old := h.Attested; old != nil && (h.End == 0 || slices.Equal(old.Attested.Answer.Seal, idOf(h.Last).hash.OrNil())) {
		if err := k.signAgain(ctx, old.Opening, old.Attested); err != nil {
			return err
		}
		return k.putHead(ctx, old)
	}
	return nil
}

// signAgain adds signatures to an answer that has fewer than f to spare.
func (k *keeper) signAgain(ctx context.Context, opening []byte, a *wire.Attested) error {
	c, err := k.draft.Cluster.Opened(opening)
	if err != nil || evidence.Spare(c, a) >= c.Faulty() {
		return err
	}
	return evidence.Renew(c, opening, a, func(q *wire.Query) (*wire.Attested, error) { return k.Source.Ask(ctx, q) })
}

// renewAids has them all attested in one era, since no reader takes a head of two. Brokers may move on to another at any moment.
func (k *keeper) renewAids(ctx context.Context, opening []byte) error {
	c, err := k.draft.Cluster.Opened(opening)
	if err != nil {
		return err
	}
	for i, aid := range k.draft.head.Aids {
		if k.signAgain(ctx, opening, aid) == nil {
			continue
		}
		fresh, err := k.Source.Ask(ctx, aid.Query)
		if err != nil {
			return err
		} else if evidence.VerifyAttested(c, fresh) != nil {
			return errDiverged
		}
		k.draft.head.Aids[i] = fresh
	}
	return nil
}

func (k *keeper) putHead(ctx context.Context, attested *wire.AttestedSeal) error {
	t, h := k.draft, k.draft.head
	irreplaceable := attested == h.Attested || h.LastFront != nil
	if err := k.renewAids(ctx, attested.Opening); err != nil {
		return err
	}
	if old := h.Attested; lostIn(old.GetAttested().GetAnswer().GetTopic()).Beyond(lostIn(attested.Attested.Answer.Topic)).Len() > 0 {
		h.Losses = append(h.Losses, old)
	}
	h.Losses = slices.DeleteFunc(h.Losses, func(old *wire.AttestedSeal) bool {
		_ = k.signAgain(ctx, old.Opening, old.Attested) // it is tried again with the next head, while it holds
		_, _, err := evidence.OpenSeal(t.Cluster, old)
		return err != nil
	})
	h.Attested, h.Chain, h.Groups = attested, k.chain.Links(), nil
	for _, g := range t.Cluster.Groups() {
		if lane.TopicsOf(g).Has(wire.TopicID(attested.Attested.Answer.Topic.GetId())) {
			h.Groups = append(h.Groups, g.Name)
		}
	}
	t.describe()
	h.Spent = t.spent()
	h.Topics = union(h.Topics, k.withHeads())
	if k.found.Load() {
		if err := k.bucket.Sync(ctx); err != nil {
			return err
		}
		k.found.Store(false)
	}
	stored, err := k.storeHead(ctx, h)
	if err != nil {
		k.dirty = true
		return err
	}
	if err = list(ctx, k.bucket, k.withHeads(k.name)...); err == nil {
		err = k.keepSpare(ctx, stored, irreplaceable || len(h.Losses) > 0 || h.Age.GetReverted() > 0)
	}
	t.stored, k.dirty, k.published = stored, err != nil, time.Now()
	return err
}

func (k *keeper) storeHead(ctx context.Context, h *wire.ArchiveHead) ([]byte, error) {
	if k.draft.Cluster.Rules() >= identity.EighthRules {
		h.Format = datedHeadFormat
	}
	object, err := k.sign(domainHead, h)
	if err != nil {
		return nil, err
	}
	return object, k.replaceHead(ctx, k.draft.stored, object)
}

// replaceHead fails unless the bucket's is still one that was read, or is absent. Any head is true, but one that was stored meanwhile may have more.
func (f folder) replaceHead(ctx context.Context, read, object []byte) error {
	err := f.bucket.Replace(ctx, f.name+"/"+headObject, read, object)
	if errors.Is(err, bucket.ErrReplaced) {
		return errOvertaken
	}
	return err
}

// spent leaves out the indexes that have been made again.
func (t *Topic) spent() []string {
	names := union(t.head.Spent)
	for _, x := range t.head.Indexes {
		prefix := strings.TrimSuffix(indexObject(x, 0), "0")
		names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
	}
	return names[:min(len(names), maxSpent)]
}

// sweep deletes what the stored head has let go. That head says so too, in case the archiver is killed first.
func (k *keeper) sweep(ctx context.Context) error {
	t, h := k.draft, k.draft.head
	if k.dirty {
		return nil
	}
	names, end := t.spent(), min(h.First, h.Swept+maxSwept)
	for n := h.Swept; n < end; n++ {
		id, err := t.id(ctx, n)
		if err != nil {
			return err
		}
		names = append(names, id.object())
	}
	if err := k.delete(ctx, names); err != nil {
		return err
	}
	h.Spent, h.Swept = nil, end
	return nil
}
