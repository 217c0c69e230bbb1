package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/liar"
)

// TermsInTurn says that keys stolen no more than f at a time make no honest broker skip far ahead.
const TermsInTurn check.Promise = "terms-in-turn"

// farTerms is more than brokers can pass in one run, and less than a liar's far complaint asks for.
const farTerms = 1 << 28

// stealKeys has one sound broker after another complain of far terms, until the members have
// replaced its key. So no more than f keys are in wrong hands at once, but many are in the end.
func stealKeys(r *run, _ time.Duration) string {
	if slices.ContainsFunc(r.brokers, func(b *brokerNode) bool { return b.stolen != nil }) || len(r.plan.gang()) >= r.keys.Cluster.Faulty() {
		return ""
	}
	r.steal(0)
	return "one sound broker after another"
}

func (r *run) steal(from int) {
	i := slices.IndexFunc(r.brokers[from:], func(b *brokerNode) bool { return b.character == sound })
	if i < 0 || r.calm {
		return
	}
	b := r.brokers[from+i]
	b.stolen = b.notary
	var replaced uint64 // a height past the change
	var tend func()
	tend = func() {
		switch {
		case b.stolen == b.notary && !r.calm:
			r.proposeKey(b)
		case b.stolen == b.notary:
			return
		case replaced == 0:
			replaced = r.witness.height + 1
		case r.allHonestPassed(replaced):
			r.steal(from + i + 1)
			return
		}
		r.After(exportEvery, tend)
	}
	r.After(exportEvery, tend)
}

func (r *run) proposeKey(b *brokerNode) {
	next := r.nextConfig()
	if b.notary.InForce(r.exported.Cluster()) {
		next.Members[b.member].BrokerKey = r.brokerKey(b.member, next.Version).Public().(ed25519.PublicKey)
		r.propose(next)
	}
}

func (r *run) allHonestPassed(height uint64) bool {
	return !slices.ContainsFunc(r.brokers, func(b *brokerNode) bool {
		return b.character != lying && !b.lost() && (!b.alive() || b.broker.Status().Height < height)
	})
}

// exposeToTheft lets whoever has stolen a broker's key sign on its connections.
func (b *brokerNode) exposeToTheft(config *broker.Config) {
	if b.character != sound || !b.run.plan.has("stolen-keys") {
		return
	}
	config.Network, _ = liar.Wrap(liar.Config{
		Loop: config.Loop, Network: config.Network, Trust: config.Trust, Credential: b.credential, Notary: b.notary,
		Lies: []string{"complain-far"}, Tally: &b.run.lies, Active: func() bool { return b.stolen == config.Notary },
	})
}

// checkTerm judges the term of an honest broker's vote.
func (w *witness) checkTerm(voter wire.Seat, term uint64) {
	// A broker that has lost its disk goes by old keys again, and may join the thief for one change of leader.
	forgets := slices.ContainsFunc(w.run.plan.characters, func(c character) bool { return c != sound && c != doomed && c != lying })
	if term >= farTerms && !forgets {
		w.run.violate(TermsInTurn, "broker %d votes in term %d, after term %d", voter, term, w.term)
	}
}
