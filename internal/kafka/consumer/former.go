package consumer

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
)

// A client that is told that it is no member joins again as a new one. If its group was deleted meanwhile, that would
// lead it into another of the same name. So it carries its group's id, which it shows as it is told: a classic one at
// the end of its member id, and one that makes its own member id in its epoch.
// Some clients drop all that while their gateway is down, and are known only by their traces.

const (
	idMark = "@"
	// Epochs from this one on go up by so many, and their remainder is a tag. They start far below 1<<24,
	// since librdkafka takes an epoch's first bytes for the end of the member id, unless the first is 0.
	firstTagged, epochTags = epochTags << 12, 509
	// formerWait is how long a caller must leave a group's name alone before it counts as a new program.
	formerWait = time.Minute
)

// ErrDeleted refuses a caller that worked in an earlier group of the same name.
var ErrDeleted = fmt.Errorf("this program's group was deleted, and another of its name could repeat or skip events. "+
	"To work in that, start the program with another client.id, or after it has been stopped for %v: %w", formerWait, kerr.InvalidGroupID)

// former is what a caller has shown of the group that it worked in.
type former struct {
	was  func(groupID uint64) bool
	seen time.Time
}

func firstEpoch(groupID uint64) int32 { return firstTagged + int32(groupID%epochTags) }

// MemberID is the id that a classic client is given, once its worker is let in.
func (c *Consumer) MemberID() string { return c.ID + idMark + strconv.FormatUint(c.groupID, 10) }

// parseKey takes a key as a client gives it, with its epoch under KIP-848 or else 0. The function is nil if it shows no group's id.
func parseKey(key Key, epoch int32) (_ Key, was func(uint64) bool) {
	own, text, _ := strings.Cut(key.ID, idMark)
	if shown, err := strconv.ParseUint(text, 10, 64); err == nil {
		key.ID, was = own, func(groupID uint64) bool { return groupID == shown }
	} else if epoch >= firstTagged {
		was = func(groupID uint64) bool { return groupID%epochTags == uint64(epoch%epochTags) }
	}
	return key, was
}

// Former returns a test for the id of the group in which a key's caller has lately said that it works, or nil.
func (r *Registry) Former(key Key) (was func(groupID uint64) bool) {
	key.ID = ""
	f, _ := r.formers.Get(key)
	if time.Since(f.seen) > formerWait {
		return nil
	}
	r.noteFormer(key, f.was)
	return f.was
}

func (r *Registry) noteFormer(key Key, was func(uint64) bool) {
	if key.ID = ""; was != nil {
		r.formers.Add(key, former{was, time.Now()})
	}
}

// admit checks the id of the group that a consumer is about to join.
func (r *Registry) admit(ctx context.Context, client *tallylog.Client, spec Spec, groupID uint64) error {
	was := r.Former(spec.Key)
	refused, met := r.met.Get(spec.nameTrace())
	var earlier bool
	switch {
	case was != nil:
		earlier = !was(groupID)
	case met:
		earlier = time.Since(refused) <= formerWait
	default:
		var err error
		if earlier, err = spec.workedOnlyBefore(ctx, client, groupID); err != nil {
			return err
		}
	}
	if earlier {
		refused = time.Now()
	}
	if r.met.Add(spec.nameTrace(), refused); earlier {
		return ErrDeleted
	}
	return nil
}

// workedOnlyBefore reports whether the client id has worked under its group's name, but not in the group that has that now.
func (s Spec) workedOnlyBefore(ctx context.Context, client *tallylog.Client, groupID uint64) (bool, error) {
	if named, err := s.nameTrace().Found(ctx, client); !named {
		return false, err
	}
	present, err := s.groupTrace(groupID).Found(ctx, client)
	return !present, err
}
