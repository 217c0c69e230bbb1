package identity

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Limits of the rejections that a group's configuration lists. A reason is as long as a worker's may be.
const (
	MaxVotedRejections = 64
	MaxReasonBytes     = 256
)

// BoundsOf returns those of a group in a valid configuration, which may be nil.
func BoundsOf(g *wire.Group) *wire.GroupBounds {
	bounds := &wire.GroupBounds{}
	_ = wire.Decode(g.GetBounds(), bounds)
	return bounds
}

// openBounds is BoundsOf for an untrusted group.
func openBounds(g *wire.Group) (*wire.GroupBounds, error) {
	bounds := &wire.GroupBounds{}
	if wire.DecodeAtMost(2*MaxLanes, g.Bounds, bounds) != nil || !bytes.Equal(wire.Encode(bounds), g.Bounds) {
		return nil, errors.New("its end and rejections are malformed")
	}
	return bounds, nil
}

func checkBounds(g *wire.Group, topic *wire.Topic) error {
	bounds, err := openBounds(g)
	if err != nil {
		return err
	}
	if len(bounds.Until) != 0 && !MayHaveHad(topic, len(bounds.Until)) {
		return fmt.Errorf("it has %d end offsets for %d lanes", len(bounds.Until), topic.Lanes)
	}
	for _, r := range bounds.Rejections {
		if r.Lane >= topic.Lanes || r.Reason == "" || len(r.Reason) > MaxReasonBytes {
			return fmt.Errorf("a rejection needs a lane below %d, and a reason of 1 to %d bytes", topic.Lanes, MaxReasonBytes)
		}
	}
	return within("rejections", len(bounds.Rejections), 0, MaxVotedRejections)
}
