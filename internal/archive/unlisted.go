package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// A head stands still once its topic no longer lists the member, or is no more. No cluster file tells that from
// an old copy of the head, since those follow only keys. So the head gets the brokers' word for it, with a time.

// lagAtEnd is how far a head may be behind its unlisting. No archiver gets the step that is open then, nor any that it has yet to fetch.
const lagAtEnd = 5 * time.Minute

// spareHead is a copy of a head that is only renewed, whose steps have all expired, or that alone knows of a loss or an age.
// Brokers attest no step that retention has removed, so it could not be made again.
const spareHead = headObject + "-spare"

var errGivenUp = errors.New("a recovery has given up all its steps")

// keepUp only renews the head of a topic that no longer lists the member.
func (k *keeper) keepUp(ctx context.Context) error {
	if k.rests() && slices.Equal(k.spare, k.draft.stored) {
		return nil
	}
	c := k.Source.Trust().Cluster()
	k.draft = nil
	err := k.adoptBest(ctx, c)
	if err != nil {
		return err
	} else if k.draft.stored == nil {
		return k.checkNeverHeaded(ctx)
	}
	if t := k.draft; !k.toldUnlisted && t.head.Attested != nil && lists(t.Config, t) && !t.kept(t.head.Attested.Attested.Query.Height) {
		k.toldUnlisted = true
		k.Log.WarnContext(ctx, "since a recovery the topic no longer lists this archive, so new events are not archived and retention does not wait: "+
			"if the vote was given up, repeat it with tallylog topic update --archives", "topic", k.name)
	}
	unrenewed := k.renewUnlisted(ctx, c)
	if err = k.put(ctx, spareHead, k.draft.stored); err == nil {
		k.spare = k.draft.stored
	}
	return cmp.Or(unrenewed, err)
}

// keepSpare copies a new head, if it needs a spare or has one that would go stale.
func (k *keeper) keepSpare(ctx context.Context, stored []byte, needed bool) error {
	if _, err := k.get(ctx, spareHead, 0, 1); err != nil && !isFault(err) {
		return err
	} else if errors.Is(err, bucket.ErrNotFound) && !needed {
		return nil
	}
	return k.put(ctx, spareHead, stored)
}

// readSpare returns nil if there is no sound one.
func (k *keeper) readSpare(ctx context.Context) (spare *Topic, _ error) {
	stored, err := k.get(ctx, spareHead, 0, maxObject)
	if err == nil {
		spare, _, err = parseHead(ctx, k.folder, k.chain, stored)
	}
	if isFault(err) || errors.Is(err, errForeign) || errors.Is(err, errTwoEras) {
		return nil, nil
	}
	return spare, err
}

// adoptBest is adopt, but first puts any spare in place of a head that is missing or older.
func (k *keeper) adoptBest(ctx context.Context, c *identity.Cluster) error {
	if err := k.adopt(ctx, c); err != nil {
		return err
	}
	spare, err := k.readSpare(ctx)
	if spare == nil {
		return err
	}
	h, last := k.draft.head, spare.head.Last.GetHeight()
	if k.draft.stored != nil && (!spare.kept(last) || cmp.Or(cmp.Compare(last, h.Last.GetHeight()), cmp.Compare(spare.First, h.First)) <= 0 || slices.Equal(spare.stored, k.draft.stored)) {
		return nil
	} else if err := k.replaceHead(ctx, k.draft.stored, spare.stored); err != nil {
		return err
	}
	k.draft = nil
	return k.adopt(ctx, c)
}

func (k *keeper) checkNeverHeaded(ctx context.Context) error {
	names, err := listedTopics(ctx, k.bucket)
	if slices.Contains(names, k.name) {
		return fmt.Errorf("%s/%s is missing, and the topic no longer lists this archive: put back an older copy of that object, "+
			"fetch one with tallylog archive copy, or have the archive listed again", k.name, headObject)
	} else if isFault(err) {
		return nil
	}
	return err
}

func (k *keeper) renewUnlisted(ctx context.Context, c *identity.Cluster) error {
	t, h := k.draft, k.draft.head
	age, unasked := k.votedAge(ctx, c.Topic(wire.TopicID(t.Config.GetId())).GetArchiveAge()), k.askListing(ctx)
	switch {
	case h.Attested != nil && t.kept(h.Attested.Attested.Query.Height):
		// The head proves only the age that the topic had then, and a later vote may have raised it.
		if age > 0 && t.Config.ArchiveAge > 0 {
			unasked = cmp.Or(unasked, k.expireUnlessReplayed(ctx, max(age, t.Config.ArchiveAge)))
		}
		return cmp.Or(k.renew(ctx), k.sweep(ctx), unasked)
	case unasked != nil:
		return unasked
	case h.End > 0: // a recovery has kept these steps
		attested, err := k.Source.Attest(ctx, wire.TopicID(t.Config.Id), h.Last.Height)
		if err != nil {
			return err
		}
		return k.putAttested(ctx, attested)
	}
	old, _, err := readHead(ctx, k.folder, k.chain)
	if err == nil && old.keptNothing() {
		old.head.Unlisted, old.head.Chain, old.head.Indexes, old.head.Spent, old.head.Topics = h.Unlisted, k.chain.Links(), nil, nil, nil
		var stored []byte
		if stored, err = k.storeHead(ctx, old.head); err == nil {
			t.stored, k.dirty, k.published = stored, false, time.Now()
		}
	}
	return err
}

// expireUnlessReplayed asks only about a topic with groups, since no unlisted member may describe a deleted one.
func (k *keeper) expireUnlessReplayed(ctx context.Context, age int64) error {
	if !slices.ContainsFunc(k.draft.Cluster.Groups(), func(g *wire.Group) bool { return lane.TopicsOf(g).Has(wire.TopicID(k.draft.Config.Id)) }) {
		return k.expire(ctx, age, nil)
	}
	_, info, _, err := k.Source.Describe(ctx, k.name)
	if errors.Is(err, client.ErrDenied) { // so it cannot tell
		return nil
	} else if err != nil {
		return err
	}
	return k.expire(ctx, age, info.GetRetention())
}

// keptNothing reports whether a recovery has given up the head's checkpoint, and any steps.
func (t *Topic) keptNothing() bool {
	return !t.kept(cmp.Or(t.head.Origin.GetHeight(), t.head.Attested.Attested.Query.Height))
}

// unlistedAt returns a time by which the topic had taken the head's member off its list, and listed none of some others. It is 0 unless the head proves one.
func (t *Topic) unlistedAt(others ...*Topic) int64 {
	word := t.head.Unlisted.GetAttested()
	if word.GetQuery().GetListing().GetTopic() != t.name || word.GetAnswer().GetRefusal() != nil || evidence.VerifyAttested(t.Cluster, word) != nil ||
		!lists(t.Config, t) || lists(word.GetAnswer().GetTopic(), t) || lists(word.GetAnswer().GetTopic(), others...) {
		return 0
	}
	return word.Query.GetListing().Time
}

// endedBy reports whether the topic had taken the archive off its list by a time, and the archive had kept up until that.
func (t *Topic) endedBy(at int64, others []*Topic) bool {
	var left int64 // 0 if a recovery gave up the listing
	for _, former := range t.head.Unlisted.GetAttested().GetAnswer().GetLanes().GetTopic().GetRetention().GetArchives() {
		if wire.MemberID(former.Member) == t.Member {
			left = former.LacksSince
		}
	}
	return left <= at && at <= t.unlistedAt(others...) && t.until(t.head.Attested.Attested.Query.Height, t.Time, left) <= lagAtEnd
}

// lists reports whether a topic lists the signer of any of some heads.
func lists(config *wire.Topic, heads ...*Topic) bool {
	return slices.ContainsFunc(heads, func(t *Topic) bool { return isListed(config, t.Member) })
}
