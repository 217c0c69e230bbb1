// Package costly makes the request of each kind that costs brokers most. The simulator
// sends them, and the benchmarks behind docs/costs.md time them.
package costly

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Author is a member's client, and what it has opened so far.
type Author struct {
	Cluster *identity.Cluster
	Peer    identity.Peer
	Notary  *identity.Notary // of its member's broker
	Rand    *rand.Rand
	Group   string
	// Now is about the time of the latest block.
	Now             int64
	Worker, Session uint64
	Proposal        []byte
	// Lanes describes the group's lanes.
	Lanes []*wire.GroupLaneInfo
}

// Learn notes what a result opened or described.
func (a *Author) Learn(result *wire.Result) {
	if a.Worker == 0 {
		a.Worker = result.GetGroup().GetWorker()
	}
	a.Session = max(a.Session, result.GetProducer().GetSession())
	if id := result.GetProposal().GetId(); id != nil {
		a.Proposal = id
	}
	if lanes := result.GetGroup().GetInfo().GetLanes(); lanes != nil {
		a.Lanes = lanes
	}
}

// Requests returns the dearest request of each operation, by the name of its field.
func (a *Author) Requests() map[string]func() *wire.Request {
	return map[string]func() *wire.Request{
		"ping":   func() *wire.Request { return &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}} },
		"rejoin": func() *wire.Request { return &wire.Request{Op: &wire.Request_Rejoin{Rejoin: &wire.Rejoin{}}} },
		"open_stream": func() *wire.Request {
			return &wire.Request{Op: &wire.Request_OpenStream{OpenStream: &wire.OpenStream{Address: "nowhere:1", Key: a.Peer.Key[:], Embedded: true}}}
		},
		"retire_relay": func() *wire.Request { // which is looked for among all relays, open and silent
			return &wire.Request{Op: &wire.Request_RetireRelay{RetireRelay: []byte("nowhere:1")}}
		},
		"open_producer": func() *wire.Request {
			return &wire.Request{Op: &wire.Request_OpenProducer{OpenProducer: &wire.OpenProducer{Name: a.name()}}}
		},
		"renew_producer": func() *wire.Request {
			return &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: &wire.RenewProducer{Session: a.Session}}}
		},
		"close_producer": func() *wire.Request {
			a.Session--
			return &wire.Request{Op: &wire.Request_CloseProducer{CloseProducer: &wire.CloseProducer{Session: a.Session + 1}}}
		},
		"list_producers": func() *wire.Request {
			return &wire.Request{Op: &wire.Request_ListProducers{ListProducers: &wire.ListProducers{Member: uint32(a.Peer.Member)}}}
		},
		"writer": func() *wire.Request {
			asked := &wire.WriterRequest{Id: a.Rand.Uint64(), Enrol: true, Lanes: make([]uint32, batch.MaxAskedEntries)}
			return &wire.Request{Op: &wire.Request_Writer{Writer: wire.Encode(asked)}}
		},
		"describe_cluster": func() *wire.Request {
			return &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{Proposals: true, MembersChanges: true}}}
		},
		"describe_topic": func() *wire.Request {
			return &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: a.Cluster.Group(a.Group).GetTopic()}}}
		},
		"approve": func() *wire.Request {
			return &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: a.Proposal}}}
		},
		"withdraw": func() *wire.Request {
			return &wire.Request{Op: &wire.Request_Withdraw{Withdraw: &wire.Withdraw{Proposal: a.Proposal}}}
		},
		"claim": func() *wire.Request {
			claim := &wire.ArchiveClaim{Topic: a.Cluster.Group(a.Group).GetTopic(), Era: a.Cluster.Era().Serial, Height: 1, Seal: a.Peer.Key[:]}
			return &wire.Request{Op: &wire.Request_Claim{Claim: wire.Encode(claim)}}
		},
		"join": func() *wire.Request {
			return inGroup(&wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: a.Group, Name: a.name()}}})
		},
		"describe": func() *wire.Request {
			return inGroup(&wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: a.Group}}})
		},
		"propose": a.propose, "revoke": a.revoke, "commit": a.commit, "silence": a.silence, "pause": a.pause,
	}
}

func inGroup(r *wire.GroupRequest) *wire.Request {
	return &wire.Request{Op: &wire.Request_Group{Group: r}}
}

func (a *Author) name() string {
	return strings.Repeat("n", 40) + strconv.FormatUint(a.Rand.Uint64(), 36)
}

func (a *Author) propose() *wire.Request {
	next := proto.CloneOf(a.Cluster.Config)
	next.Version++
	next.Settings.MaxWorkers++
	for _, m := range next.Members {
		m.Revoked = nil
	}
	return &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: next, Note: strings.Repeat("n", control.MaxNote)}}}
}

// revoke names the same serial numbers each time, so it never passes the limit.
func (a *Author) revoke() *wire.Request {
	serials := make([][]byte, identity.MaxRevoked)
	for i := range serials {
		serial := identity.Serial{byte(i), byte(i >> 8)}
		serials[i] = serial[:]
	}
	return &wire.Request{Op: &wire.Request_Revoke{Revoke: &wire.Revoke{Serials: serials}}}
}

// commit claims the end of each of the worker's lanes, with the most vouchers. All are its
// own broker's, so each must be checked and none is enough.
func (a *Author) commit() *wire.Request {
	commit := &wire.Commit{Worker: a.Worker}
	for number, l := range a.Lanes {
		if l.Owner == a.Worker && l.End > l.Committed && len(commit.Lanes) < group.MaxCommitLanes {
			commit.Lanes = append(commit.Lanes, &wire.LaneCommit{Lane: uint32(number), Epoch: l.Epoch, Offset: l.End})
		}
	}
	voucher := a.Notary.Sign(identity.DomainVoucher, &wire.Voucher{Group: a.Group, Worker: a.Worker, WorkerKey: a.Peer.Key[:]})
	commit.Vouchers = slices.Repeat([]*wire.Signed{voucher}, a.Cluster.MaxVouchers())
	return inGroup(&wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}})
}

// pause asks for every lane, or takes that back.
func (a *Author) pause() *wire.Request {
	return inGroup(&wire.GroupRequest{Op: &wire.GroupRequest_Pause{Pause: wire.Encode(&wire.Pause{Group: a.Group, Resume: a.Rand.IntN(2) == 0})}})
}

func (a *Author) silence() *wire.Request {
	workers := make([]uint64, a.Cluster.Config.GetSettings().GetMaxWorkers())
	for i := range workers {
		workers[i] = uint64(1 + i)
	}
	return inGroup(&wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: &wire.Silence{Time: a.Now, Workers: workers}}})
}
