// Package operator has the calls that only the command and the lab make on a client: those
// for a cluster in trouble, and those that show how it is run. They may change in any release.
package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/sdk/health"
)

// Health is [tallylog.Client.Status], with all that can be concluded from it.
func Health(ctx context.Context, client *tallylog.Client) (*health.Report, error) {
	return blocking.Of(client).Health(ctx)
}

// PeekTopic is DescribeTopic, but also answers while no quorum votes. It then gives what f+1 brokers
// last executed, so the ends may fall short of events that were acknowledged. If those brokers differ about
// the ends, it waits for a quorum where they are needed, and else gives the starts in their place.
func PeekTopic(ctx context.Context, client *tallylog.Client, name string, needEnds bool) (lanes []tallylog.LaneRange, err error) {
	o, err := blocking.Of(client).AnyOutline(ctx, name)
	if err == nil && needEnds && o.Basis.Ends == nil {
		o, err = blocking.Of(client).CurrentOutline(ctx, name)
	}
	for lane, start := range o.Lanes.GetTopic().GetStarts() {
		lanes = append(lanes, tallylog.LaneRange{Lane: lane, Start: start, End: max(start, o.End(lane))})
	}
	return lanes, err
}

// ReachStore dials one of a member's stores as a consumer would, and hangs up.
// It fails with ErrNotFound, and dials nothing, if the cluster does not list the address.
func ReachStore(ctx context.Context, client *tallylog.Client, member, address string) error {
	c := blocking.Of(client)
	cluster := c.Cluster()
	id, err := blocking.MemberNamed(cluster, member)
	if err != nil {
		return err
	}
	if !slices.Contains(cluster.Stores(id), address) {
		return fmt.Errorf("store %q of %s %w in the configuration", address, member, tallylog.ErrNotFound)
	}
	_, err = reach(ctx, c, delivery.Channel, transport.Target{Member: id, Address: address})
	return err
}

func reach(ctx context.Context, c *blocking.Conn, ch transport.Channel, target transport.Target) (expires time.Time, err error) {
	server, err := c.Greet(ctx, ch, target)
	// A server turns away callers without the channel's role, but only once it has shown who it is.
	var refused *transport.HandshakeError
	if errors.As(err, &refused) && errors.Is(err, transport.ErrUnwelcome) && !c.Core.Credential.Peer.Roles.Has(ch.Callers) {
		server, err = refused.Server, nil
	}
	return time.Unix(0, server.NotAfter), err
}

// RetentionLimit names one of a topic's two limits.
type RetentionLimit string

// The limits.
const (
	RetentionAge   RetentionLimit = "retention_age"
	RetentionBytes RetentionLimit = "retention_bytes"
)

// TopicRetention is how a topic stands against its limits.
type TopicRetention struct {
	// Age is the topic's own, or else the cluster's.
	Age tallylog.Duration `json:"age"`
	// KeptBytes is what the topic takes on each broker's disk, with its index and ledger.
	KeptBytes uint64 `json:"kept_bytes"`
	// LimitBytes is the topic's own size, or else the most that it may now take of the cluster's.
	LimitBytes uint64 `json:"limit_bytes"`
	// RemovedBy is the limit that last removed events. It is empty if none has.
	RemovedBy RetentionLimit `json:"removed_by"`
	// HeldLane is the first lane with expired events that a group has not committed, if
	// there is one. The topic then keeps more than its limits.
	HeldLane *uint32 `json:"held_lane"`
	// BesideBytes is the part of KeptBytes that does not count toward the limit.
	BesideBytes uint64 `json:"beside_bytes,omitempty"`
	// Hold says why the topic takes no events, while the disks are short.
	Hold Hold `json:"hold,omitempty"`
	// HeldWriters are members whose sends wait even with no Hold, for what they have added to BesideBytes.
	HeldWriters []string `json:"held_writers,omitempty"`
	// Paused is set from a recovery that may have lost votes, until members reopen the cluster.
	Paused bool `json:"paused,omitempty"`
	// Closed is set if sends wait for that too.
	Closed bool `json:"closed,omitempty"`
}

// Hold is why a topic takes no events.
type Hold string

// The holds.
const (
	HoldExpired Hold = "expired_events"
	HoldCommits Hold = "small_commits"
)

var holds = map[wire.Hold]Hold{wire.Hold_HOLD_EXPIRED: HoldExpired, wire.Hold_HOLD_COMMITS: HoldCommits}

// Retention says how a topic stands against its limits. It returns nil for a cluster that
// is still under the first version of the rules, in which all topics are kept as one.
func Retention(ctx context.Context, client *tallylog.Client, name string) (*TopicRetention, error) {
	o, err := blocking.Of(client).CurrentOutline(ctx, name)
	r := o.Lanes.GetTopic().GetRetention()
	if r == nil {
		return nil, err
	}
	standing := &TopicRetention{
		Age: tallylog.Duration{Duration: time.Duration(r.Age)}, KeptBytes: r.KeptBytes, LimitBytes: r.LimitBytes,
		RemovedBy: RetentionLimit(wire.LimitName(r.RemovedBy)), HeldLane: r.HeldLane, BesideBytes: r.BesideBytes, Hold: holds[r.Hold], Paused: r.Paused,
		Closed: r.Paused && identity.AwaitsReopening(blocking.Of(client).Cluster()),
	}
	for _, member := range r.HeldWriters {
		standing.HeldWriters = append(standing.HeldWriters, blocking.Of(client).Cluster().Member(wire.MemberID(member)).GetName())
	}
	return standing, nil
}
