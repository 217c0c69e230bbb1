package operator

import (
	"context"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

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
}

// Retention says how a topic stands against its limits. It returns nil for a cluster that
// is still under the first version of the rules, in which all topics are kept as one.
func Retention(ctx context.Context, client *tallylog.Client, name string) (*TopicRetention, error) {
	o, err := blocking.Of(client).CurrentOutline(ctx, name)
	r := o.Lanes.GetTopic().GetRetention()
	if r == nil {
		return nil, err
	}
	return &TopicRetention{tallylog.Duration{Duration: time.Duration(r.Age)}, r.KeptBytes, r.LimitBytes, RetentionLimit(wire.LimitName(r.RemovedBy)), r.HeldLane}, nil
}

// Archived reports whether a topic lists archives, as far as the client knows.
func Archived(client *tallylog.Client, name string) bool {
	return len(blocking.Of(client).Cluster().TopicNamed(name).GetArchives()) > 0
}
