package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

const (
	exportEvery = 300 * time.Millisecond
	// The admin never rests in the first restlessSeeds, which the tests and CI play, nor in one of every restlessEvery others.
	// That is a prime by which no plan is chosen, so every kind of seed has some.
	restlessSeeds, restlessEvery = 300, 13
)

// reconfigure has the members vote for new keys and addresses for some sound brokers.
// One keeps its address, so that clients with the first cluster file have a way in.
// Only the first rules let one proposal change several, so most proposals change one.
func reconfigure(r *run, _ time.Duration) string {
	next := r.nextConfig()
	anchor := slices.Index(r.plan.characters, sound)
	var changed []wire.Seat
	struck := some(r.rand, r.brokers, pick(r.rand, []float64{0.3, 0.8}))
	if r.rand.IntN(4) > 0 {
		struck = []*brokerNode{pick(r.rand, r.brokers)}
	}
	for _, b := range struck {
		if b.character != sound {
			continue
		}
		member := next.Members[b.member]
		member.BrokerKey = r.brokerKey(b.member, next.Version).Public().(ed25519.PublicKey)
		if int(b.id) != anchor && r.rand.IntN(2) == 0 {
			member.Address = fmt.Sprintf("broker-%d:%d", b.member, 7400+next.Version)
		}
		changed = append(changed, b.id)
	}
	r.propose(next)
	return fmt.Sprint("brokers ", changed)
}

func (r *run) addAdmins() {
	if r.admins == nil {
		for _, member := range r.voters()[:r.keys.Cluster.Quorum()] {
			r.admins = append(r.admins, r.steadyClient(fmt.Sprint("admin-", member), r.keys.Credential(member, identity.Admin)))
		}
		r.export()
		r.readConfig()
	}
}

func (r *run) propose(next *wire.Cluster) {
	r.addAdmins()
	proposeAmong(r.admins[0], r.admins[1:], &wire.Propose{Next: next})
}

func proposeAmong(proposer *client.Client, approvers []*client.Client, op *wire.Propose) {
	proposer.Submit(&wire.Request{Op: &wire.Request_Propose{Propose: op}}, requestDeadline, approvedBy(approvers))
}

// carry proposes an edit until it is in force. Any of the admins may be the proposer, since the storm can leave one with all the open proposals that it may have.
func (r *run) carry(admins []*client.Client, carried func(*identity.Cluster) bool, edit func(*wire.Cluster)) {
	r.retry(2*time.Second, unless("a proposal is not carried", func() bool { return carried(r.exported.Cluster()) }), func() {
		next := r.nextConfig()
		edit(next)
		proposeAmong(pick(r.rand, admins), admins, &wire.Propose{Next: next})
	})
}

// await runs a call on a client's loop, and waits for it to end well.
func (r *run) await(what string, c *client.Client, call func(done func(error))) {
	ended := false
	c.Loop.Post(func() {
		call(func(err error) {
			if ended = true; err != nil {
				r.violate(Progress, "%s: %v", what, err)
			}
		})
	})
	if !r.runUntil(calmLimit, func() bool { return ended }) {
		r.violate(Progress, "%s never ended", what)
	}
}

func describeTopic(id wire.TopicID) *wire.Request {
	return &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: uint32(id)}}}
}

// nextConfig returns a proposal that changes nothing yet.
func (r *run) nextConfig() *wire.Cluster {
	next := control.Unchanged(r.exported.Cluster())
	r.proposed = max(r.proposed, next.Version)
	return next
}

// approvedBy returns a function that takes the result of a proposal.
func approvedBy(admins []*client.Client) func(*wire.Result, error) {
	return func(proposed *wire.Result, err error) {
		if err != nil {
			return
		}
		approval := &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: proposed.GetProposal().GetId()}}}
		for _, admin := range admins {
			admin.Loop.Post(func() { admin.Submit(approval, requestDeadline, func(*wire.Result, error) {}) })
		}
	}
}

// steadyClient returns a client whose machine no fault strikes.
func (r *run) steadyClient(name string, credential *identity.Credential) *client.Client {
	c, _ := r.steadyProcess(name, r.keys.Cluster, credential)
	return c
}

func (r *run) steadyProcess(name string, known *identity.Cluster, credential *identity.Credential) (*client.Client, *simhost.Process) {
	trust := identity.NewTrust(known)
	p := r.Machine(name).Start(trust, credential)
	return client.New(client.Config{Loop: p.Loop, Network: p.Network, Trust: trust, Credential: credential}), p
}

func (r *run) brokerKey(id wire.MemberID, version uint64) ed25519.PrivateKey {
	return r.keys.Key(fmt.Sprint("broker-", id, "-", version))
}

// adminsRest is the wait between two reads of the configuration. With none, blocks follow each other without a
// pause. Storms need that, but in the calm it nearly doubles a seed's cost. See journal/decisions/simulator.md.
func (r *run) adminsRest() time.Duration {
	rest := time.Duration(r.rand.Float64() * float64(exportEvery))
	if seed := r.result.Seed; !r.calm || seed <= restlessSeeds || seed%restlessEvery == 0 {
		return 0
	}
	return rest
}

// export plays the member who hands out new cluster files.
func (r *run) export() {
	admin, known := r.admins[0], r.exported.Chain()
	admin.Export(known, requestDeadline, func(chain *identity.Chain, err error) {
		if err == nil && chain != known {
			r.checkRekeyed(chain.Cluster())
			_ = r.exported.Follow(chain.Links()...) // Export has checked them
			r.result.Fired["export"]++
		}
		admin.Loop.After(r.adminsRest(), r.export)
	})
}

// readConfig follows the rest of the configuration. New keys come only by export.
func (r *run) readConfig() {
	admin := r.admins[0]
	admin.Describe(requestDeadline, func(_ *wire.ClusterInfo, err error) {
		if next := admin.Trust.Cluster(); err == nil && next.Era().ID == r.exported.Cluster().Era().ID && rekeyed(r.exported.Cluster(), next) == 0 {
			r.exported.Set(next)
		}
		admin.Loop.After(r.adminsRest(), r.readConfig)
	})
}

// checkRekeyed fails the run if a change of keys alone has left no quorum.
func (r *run) checkRekeyed(next *identity.Cluster) {
	exported := r.exported.Cluster()
	if waiting := rekeyed(exported, next); next.Version() > exported.Version() && waiting > next.Faulty() {
		r.violate(Progress, "%d brokers wait for a cluster file at once", waiting)
	}
}

// rekeyed counts the brokers whose keys differ between two configurations.
func rekeyed(c, next *identity.Cluster) (count int) {
	for id := range c.Members() {
		if !slices.Equal(c.Member(id).BrokerKey, next.Member(id).BrokerKey) {
			count++
		}
	}
	return count
}

// operate plays the broker's operator, who restarts its servers with their new key and address.
func (b *brokerNode) operate() {
	r := b.run
	cluster := r.exported.Cluster()
	if member := cluster.Member(b.member); !slices.Equal(member.BrokerKey, b.cluster.Member(b.member).BrokerKey) {
		for version := range r.proposed + 1 { // an era's certificate gives keys and no version
			if key := r.brokerKey(b.member, version); key.Public().(ed25519.PublicKey).Equal(ed25519.PublicKey(member.BrokerKey)) {
				b.notary, b.credential = identity.NewNotary(cluster, b.member, key), r.keys.BrokerCredential(b.member, key)
			}
		}
		for _, s := range b.servers() {
			s.kill()
			s.takeFile()
			s.credential = b.credential
		}
		b.Address = member.Address
		r.result.Fired["new-broker-key"]++
	}
	b.tendStores()
	r.After(between(r.rand, 50*time.Millisecond, time.Second), b.operate)
}
