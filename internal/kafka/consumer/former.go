package consumer

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// A client that is told that it is no member joins again as a new one. If its group was deleted meanwhile, that would
// lead it into another of the same name. So it carries its group's id, which it shows as it is told: a classic one at
// the end of its member id, and one that makes its own member id in the high bits of its epoch.

const (
	idMark = "@"
	// An epoch has so many bits to count in, and above those one of so many tags.
	epochBits, epochTags = 22, 509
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

func firstEpoch(groupID uint64) int32 { return int32(1+groupID%epochTags) << epochBits }

// MemberID is the id that a classic client is given, once its worker is let in.
func (c *Consumer) MemberID() string { return c.ID + idMark + strconv.FormatUint(c.groupID, 10) }

// parseKey takes a key as a client gives it, with its epoch under KIP-848 or else 0. The function is nil if it shows no group's id.
func parseKey(key Key, epoch int32) (_ Key, was func(uint64) bool) {
	own, text, _ := strings.Cut(key.ID, idMark)
	if shown, err := strconv.ParseUint(text, 10, 64); err == nil {
		key.ID, was = own, func(groupID uint64) bool { return groupID == shown }
	} else if tag := epoch >> epochBits; tag > 0 {
		was = func(groupID uint64) bool { return firstEpoch(groupID)>>epochBits == tag }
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
func (r *Registry) admit(key Key, groupID uint64) error {
	if was := r.Former(key); was != nil && !was(groupID) {
		return ErrDeleted
	}
	return nil
}
