package tallylog

import (
	"context"
	"fmt"
	"strings"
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
	Term    uint64 `json:"term"`
	// Height, Executed and Checkpoint are the latest blocks that it has decided,
	// executed and written a checkpoint of.
	Height     uint64 `json:"height"`
	Executed   uint64 `json:"executed"`
	Checkpoint uint64 `json:"checkpoint"`
	DiskFree   int64  `json:"disk_free_bytes"`
	DiskTotal  int64  `json:"disk_total_bytes"`
}

// Status asks every broker about itself. It needs no quorum.
func (c *Client) Status(ctx context.Context) (Status, error) {
	answers, err := await(ctx, c, func(done func([]*wire.BrokerStatus, error)) func() {
		c.core.Status(min(timeLeft(ctx), statusTimeout), func(s []*wire.BrokerStatus) { done(s, nil) })
		return nil
	})
	if err != nil {
		return Status{}, err
	}
	return newStatus(c.core.Trust.Cluster(), answers), nil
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
			DiskFree: a.DiskFree, DiskTotal: a.DiskTotal,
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
