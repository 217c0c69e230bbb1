package tallylog

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/wire"
)

// statusTimeout is the longest that Status waits for a silent broker.
const statusTimeout = 2 * time.Second

// BrokerState says whether a broker takes part in agreement.
type BrokerState string

// A recovering broker is running, but does not yet vote or serve.
const (
	Voting      BrokerState = "voting"
	Recovering  BrokerState = "recovering"
	Unreachable BrokerState = "unreachable"
)

// Status is the health of a cluster.
type Status struct {
	// Leader is the broker that f+1 brokers name as their leader, or nil if there is none.
	Leader *int `json:"leader"`
	// Quorum is how many brokers must be voting for anything to be written.
	Quorum  int            `json:"quorum"`
	Brokers []BrokerStatus `json:"brokers"`
}

// BrokerStatus is what one broker says of itself. A hostile broker may lie in it.
type BrokerStatus struct {
	ID      int         `json:"id"`
	Member  string      `json:"member"`
	Address string      `json:"address"`
	State   BrokerState `json:"state"`
	// Problem is why it is unreachable, or what it is recovering from.
	Problem string `json:"problem,omitempty"`
	// Lied is not the broker's own word: there is signed evidence, which ProveLie fetches.
	Lied bool   `json:"lied"`
	Term uint64 `json:"term"`
	// Height, Executed and Checkpoint are the latest blocks that it has decided,
	// executed and written a checkpoint of.
	Height     uint64 `json:"height"`
	Executed   uint64 `json:"executed"`
	Checkpoint uint64 `json:"checkpoint"`
	DiskFree   int64  `json:"disk_free_bytes"`
	DiskTotal  int64  `json:"disk_total_bytes"`
	// Stored is the bytes that its payloads take, and DiskRoom how many more it can take
	// before it refuses them. DiskLow is set when that is near.
	Stored   int64 `json:"stored_bytes"`
	DiskRoom int64 `json:"disk_room_bytes"`
	DiskLow  bool  `json:"disk_low"`
	// MissingBlocks is the part of kept history that it has yet to get from its peers.
	MissingBlocks uint64 `json:"missing_blocks"`
	// Scrubbed is the height up to which it has checked its disk in this pass, and
	// ScrubPasses counts the passes that it has finished since it started.
	Scrubbed    uint64 `json:"scrubbed"`
	ScrubPasses uint64 `json:"scrub_passes"`
}

// Status asks every broker about itself. It needs no quorum.
func (c *Client) Status(ctx context.Context) (Status, error) {
	answers, err := c.brokerStatuses(ctx)
	if err != nil {
		return Status{}, err
	}
	status := newStatus(c.core.Trust.Cluster(), answers)
	var checks sync.WaitGroup
	for id := range status.Brokers {
		checks.Go(func() { status.Brokers[id].Lied = c.provenLiar(ctx, id, answers) })
	}
	checks.Wait()
	return status, nil
}

func (c *Client) brokerStatuses(ctx context.Context) ([]*wire.BrokerStatus, error) {
	return await(ctx, c, func(done func([]*wire.BrokerStatus, error)) func() {
		c.core.Status(min(timeLeft(ctx), statusTimeout), func(s []*wire.BrokerStatus) { done(s, nil) })
		return nil
	})
}

func newStatus(cluster *identity.Cluster, answers []*wire.BrokerStatus) Status {
	status := Status{Quorum: cluster.Quorum()}
	followers := map[uint32]int{}
	for id, a := range answers {
		member, state := cluster.Member(wire.MemberID(id)), Unreachable
		switch a.State {
		case wire.BrokerStatus_RECOVERING:
			state = Recovering
		case wire.BrokerStatus_VOTING:
			state = Voting
			if followers[a.Leader]++; followers[a.Leader] == cluster.Witnesses() {
				status.Leader = new(int(a.Leader))
			}
		}
		status.Brokers = append(status.Brokers, BrokerStatus{
			ID: id, Member: member.Name, Address: member.Address, State: state, Problem: printable(a.Problem),
			Term: a.Term, Height: a.Height, Executed: a.Executed, Checkpoint: a.Checkpoint,
			DiskFree: a.DiskFree, DiskTotal: a.DiskTotal, Stored: a.StoredBytes, DiskRoom: a.DiskRoom, DiskLow: a.DiskLow,
			MissingBlocks: a.MissingBlocks, Scrubbed: a.Scrubbed, ScrubPasses: a.ScrubPasses,
		})
	}
	return status
}

// printable makes a broker's words safe to show on one line of a terminal.
func printable(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, fmt.Sprintf("%.300s", s))
}
