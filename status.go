package tallylog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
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

// Status is the health of a cluster. Up to f brokers that lie in their answers can
// neither hide an honest broker's trouble nor make one look troubled.
type Status struct {
	// Leader is the broker that f+1 brokers name as their leader, or nil if there is none.
	Leader *int `json:"leader"`
	// Rules is the version of the rules in force, by the word of f+1 brokers.
	Rules int `json:"rules"`
	// Quorum is how many brokers must be voting for anything to be written.
	Quorum int `json:"quorum"`
	// Spare is how many more brokers may fail before writes stop: the most sound ones
	// that all hear each other, less the quorum. A hostile broker that has not shown itself counts as sound.
	Spare int `json:"spare_faults"`
	// HeldBy lists the groups whose uncommitted events keep retention from freeing the
	// disks, by the word of f+1 brokers.
	HeldBy []string `json:"held_by"`
	// Late lists the groups with lanes past their stall age, by the word of f+1 brokers.
	Late []LateGroup `json:"late"`
	// Problems is empty for a healthy cluster.
	Problems []Problem      `json:"problems"`
	Brokers  []BrokerStatus `json:"brokers"`

	witnesses int
}

// BrokerStatus is what one broker says of itself. A hostile broker may lie in it.
type BrokerStatus struct {
	ID      int         `json:"id"`
	Member  string      `json:"member"`
	Address string      `json:"address"`
	State   BrokerState `json:"state"`
	// Problem is why it is unreachable, or what it is recovering from.
	Problem string `json:"problem,omitempty"`
	// MustRejoin says that its disk is new, restored or damaged, so that it votes only once a quorum lets it.
	MustRejoin bool `json:"must_rejoin"`
	// Version is that of its build, and NewestRules the latest rules that the build has.
	Version     string `json:"version"`
	NewestRules int    `json:"newest_rules"`
	// Lied is not the broker's own word: there is signed evidence, which ProveLie fetches.
	Lied bool `json:"lied"`
	// Sound says that it votes, keeps up, has room and has not lied, as far as can be told.
	Sound bool `json:"sound"`
	// Behind is the age of the last block that it executed, by the brokers' middle clock.
	Behind Duration `json:"behind"`
	Term   uint64   `json:"term"`
	// Height, Executed and Checkpoint are the latest blocks that it has decided,
	// executed and written a checkpoint of.
	Height     uint64 `json:"height"`
	Executed   uint64 `json:"executed"`
	Checkpoint uint64 `json:"checkpoint"`
	DiskFree   int64  `json:"disk_free_bytes"`
	DiskTotal  int64  `json:"disk_total_bytes"`
	// Stored is the bytes that its payloads take, and DiskRoom how many more it can take
	// before it refuses them. DiskLow is set while it does.
	Stored   int64 `json:"stored_bytes"`
	DiskRoom int64 `json:"disk_room_bytes"`
	DiskLow  bool  `json:"disk_low"`
	// DiskFullIn is when DiskRoom will be gone at the recent rate, or 0 if it will not.
	DiskFullIn Duration `json:"disk_full_in"`
	// MissingBlocks is the part of kept history that it has yet to get from its peers.
	MissingBlocks uint64 `json:"missing_blocks"`
	// Scrubbed is the height up to which it has checked its disk in this pass, and
	// ScrubPasses counts the passes that it has finished since it started.
	Scrubbed    uint64 `json:"scrubbed"`
	ScrubPasses uint64 `json:"scrub_passes"`
	// Uptime is how long ago its process started.
	Uptime Duration `json:"uptime"`
	// SyncTime is what a sync of its vote log typically takes.
	SyncTime           Duration  `json:"sync_time"`
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
	// FormerCA says that its certificate is from the CA that its member is changing from.
	FormerCA bool `json:"former_ca,omitempty"`
	// Links has the other brokers that it has heard from in the last second.
	Links []BrokerLink `json:"links"`
	// Stores has those that its member lists, and then any others that are connected to it.
	Stores []StoreStatus `json:"stores"`
	// RoundTrip and ClockAhead were measured by this client, the second against its own
	// clock and to within half of the first.
	RoundTrip  Duration `json:"round_trip"`
	ClockAhead Duration `json:"clock_ahead"`
}

// BrokerLink is one broker's account of another.
type BrokerLink struct {
	Broker    int      `json:"broker"`
	Voting    bool     `json:"voting"`
	RoundTrip Duration `json:"round_trip"`
	// Late says that the other broker answers, but its votes or reports are seconds behind.
	Late bool `json:"late"`
}

// Status asks every broker about itself. It needs no quorum. It fails with ErrDenied if the
// brokers refuse the client's certificate.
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
	status.judge(c.core.Trust.Cluster(), answers, time.Now())
	return status, nil
}

func (c *Client) brokerStatuses(ctx context.Context) ([]*wire.BrokerStatus, error) {
	return await(ctx, c, func(done func([]*wire.BrokerStatus, error)) func() {
		c.core.Status(min(timeLeft(ctx), statusTimeout), func(s []*wire.BrokerStatus) {
			err := c.core.Unwelcome()
			if errors.Is(err, ErrOutdated) {
				err = nil // the status says so, and shows which build to install
			}
			done(s, refused(err))
		})
		return nil
	})
}

func newStatus(cluster *identity.Cluster, answers []*wire.BrokerStatus) Status {
	status := Status{Rules: rulesInForce(cluster, answers), Quorum: cluster.Quorum(), witnesses: cluster.Witnesses()}
	followers := map[uint32]int{}
	for id, a := range answers {
		status.Brokers = append(status.Brokers, newBrokerStatus(cluster, id, a))
		if a.State == wire.BrokerStatus_VOTING {
			if followers[a.Leader]++; followers[a.Leader] == cluster.Witnesses() {
				status.Leader = new(int(a.Leader))
			}
		}
	}
	return status
}

func newBrokerStatus(cluster *identity.Cluster, id int, a *wire.BrokerStatus) BrokerStatus {
	member := cluster.Member(wire.MemberID(id))
	b := BrokerStatus{ID: id, Member: member.Name, Address: member.Address, State: Unreachable, Problem: printable(a.Problem), Links: []BrokerLink{}}
	b.Stores = newStoreStatuses(cluster.Stores(wire.MemberID(id)), a)
	switch a.State {
	case wire.BrokerStatus_RECOVERING:
		b.State = Recovering
	case wire.BrokerStatus_VOTING:
		b.State = Voting
	default:
		return b
	}
	b.Term, b.Height, b.Executed, b.Checkpoint = a.Term, a.Height, a.Executed, a.Checkpoint
	b.DiskFree, b.DiskTotal, b.Stored, b.DiskRoom = a.DiskFree, a.DiskTotal, a.StoredBytes, a.DiskRoom
	b.DiskLow, b.DiskFullIn = a.DiskLow, nanoseconds(a.DiskFullIn)
	b.MissingBlocks, b.Scrubbed, b.ScrubPasses = a.MissingBlocks, a.Scrubbed, a.ScrubPasses
	b.SyncTime, b.CertificateExpires = nanoseconds(a.SyncTime), time.Unix(0, a.CertificateExpires).UTC()
	b.FormerCA = a.FormerCa
	b.Uptime, b.MustRejoin = nanoseconds(a.Uptime), a.MustRejoin && b.State == Recovering
	b.Version, b.NewestRules = printable(a.Version), int(a.NewestRules)
	b.RoundTrip, b.ClockAhead = nanoseconds(a.RoundTrip), nanoseconds(a.ClockAhead)
	for peer := range cluster.Size() {
		if i := slices.IndexFunc(a.Links, func(l *wire.BrokerLink) bool { return int(l.Broker) == peer }); i >= 0 && peer != id {
			b.Links = append(b.Links, BrokerLink{peer, a.Links[i].Voting, nanoseconds(a.Links[i].RoundTrip), a.Links[i].Late})
		}
	}
	return b
}

func nanoseconds(n int64) Duration { return Duration{Duration: time.Duration(n)} }

// printable makes a broker's words safe to show on one line of a terminal.
func printable(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, fmt.Sprintf("%.300s", s))
}
