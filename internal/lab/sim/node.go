package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/relay"
)

const superviseEvery = 50 * time.Millisecond

// node is a machine, and a program that is started again whenever it has ended.
type node struct {
	*simhost.Machine
	run        *run
	credential *identity.Credential
	program    func(*simhost.Process, *identity.Trust)
	cluster    *identity.Cluster // as its cluster file has it
	chain      *identity.Chain   // that leads there
	trust      *identity.Trust
	process    *simhost.Process
	gone       bool // for good
	downUntil  time.Duration
	restarted  time.Duration    // when it last did so
	usages     []*simhost.Usage // of all its processes
	// leave, if the program sets it, ends it in good order.
	leave func()
}

func (r *run) newNode(address string, credential *identity.Credential, program func(*simhost.Process, *identity.Trust)) *node {
	n := &node{Machine: r.Machine(address), run: r, credential: credential, program: program, cluster: r.keys.Cluster, chain: identity.NewChain(r.keys.Cluster)}
	r.After(time.Duration(r.rand.Int64N(int64(superviseEvery))), n.supervise)
	return n
}

func (n *node) supervise() {
	if !n.alive() && !n.gone && (n.run.calm || n.run.Elapsed() >= n.downUntil) {
		n.start()
	}
	n.run.After(superviseEvery, n.supervise)
}

func (n *node) alive() bool { return n.process != nil && n.process.Alive() }

func (n *node) isRelay() bool { return n.credential.Peer.Roles.Has(identity.Relay) }

func (n *node) start() {
	if n.process != nil {
		n.restarted = n.run.Elapsed()
	}
	n.trust = identity.TrustChain(n.chain)
	n.trust.Set(n.cluster)
	n.process, n.leave = n.Start(n.trust, n.credential), nil
	n.usages = append(n.usages, n.process.Usage)
	n.program(n.process, n.trust)
}

// takeFile gives it the newest cluster file, from its next start on.
func (n *node) takeFile() { n.cluster, n.chain = n.run.exported.Cluster(), n.run.exported.Chain() }

func (n *node) kill() {
	if n.alive() {
		n.process.Kill()
	}
}

// dismiss ends it for good.
func (n *node) dismiss() {
	n.gone = true
	n.kill()
}

func (n *node) keepDown(d time.Duration) { n.downUntil = n.run.Elapsed() + d }

// addClient adds a node of a random member, whose program needs a client.
func (r *run) addClient(name string, roles identity.Roles, program func(*node, *client.Client)) *node {
	member := wire.MemberID(pick(r.rand, r.keys.Cluster.Config.Groups[0].Members))
	if r.life != nil {
		member %= seatless
	}
	return r.addClientAs(name, r.limited(member, roles, "group:"+identitytest.Group, "producer:outbox-*", "topic:"+identitytest.Topic, "topic:"+resultsName), program)
}

func (r *run) addClientAs(name string, credential *identity.Credential, program func(*node, *client.Client)) *node {
	var n *node
	n = r.newNode(name, credential, func(p *simhost.Process, trust *identity.Trust) {
		program(n, client.New(client.Config{Loop: p.Loop, Network: p.Network, Trust: trust, Credential: credential, Lied: r.accuse}))
	})
	r.clients = append(r.clients, n)
	return n
}

func (r *run) accuse(broker wire.Seat) {
	if !slices.ContainsFunc(r.brokers, func(b *brokerNode) bool { return b.id == broker && !b.character.honest() }) {
		r.violate(Blameless, "broker %d is taken for a liar", broker)
	}
}

func (r *run) addRelay(i int) { r.addClient(relayAddress(i), identity.Relay, startRelay) }

func relayAddress(i int) string { return fmt.Sprintf("relay-%d:7400", i) }

func startRelay(n *node, c *client.Client) {
	relay.Start(relay.Config{Client: c, Advertise: n.Address, Log: n.process.Log})
}
