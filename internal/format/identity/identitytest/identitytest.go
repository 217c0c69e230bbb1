// Package identitytest makes clusters whose keys all follow from a seed, for tests
// and the simulator. Its functions panic where the real ones return errors.
package identitytest

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Every member may use the one topic and the one group.
const (
	Topic                = "payments"
	TopicID wire.TopicID = 1
	Lanes                = 16
	Group                = "settlement"
)

// Certificates are valid from 1970 until then, whatever clock a test uses.
var notAfter = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()

// Keys is a cluster with all its members' secrets. It is safe for concurrent use.
type Keys struct {
	Cluster *identity.Cluster

	seed   uint64
	mu     sync.Mutex
	issued int
}

// New makes a cluster of n members, whose brokers are at broker-N:7400. Each edit
// may change the first configuration.
func New(n int, seed uint64, edits ...func(*wire.Cluster)) *Keys {
	k := &Keys{seed: seed}
	config := &wire.Cluster{
		Version: 1, Name: "test", Rules: uint32(identity.NewestRules),
		Settings: &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30},
	}
	var all []uint32
	for m := range wire.MemberID(n) {
		all = append(all, uint32(m))
		config.Members = append(config.Members, k.Member(m))
	}
	config.Topics = []*wire.Topic{{Id: uint32(TopicID), Name: Topic, Lanes: Lanes, Writers: slices.Clone(all), Readers: slices.Clone(all)}}
	config.Groups = []*wire.Group{{Name: Group, Topic: uint32(TopicID), Members: all}}
	for _, edit := range edits {
		edit(config)
	}
	k.Cluster = must(identity.NewCluster(config))
	return k
}

// Member returns the entry of a member, who need not be a founder.
func (k *Keys) Member(m wire.MemberID) *wire.Member {
	return &wire.Member{
		Name: memberName(m), Address: fmt.Sprintf("broker-%d:7400", m),
		Ca: k.Authority(m).Certificate, BrokerKey: k.brokerKey(m).Public().(ed25519.PublicKey),
	}
}

// Participant is Member for one with no broker.
func (k *Keys) Participant(m wire.MemberID) *wire.Member {
	return &wire.Member{Name: memberName(m), Ca: k.Key(fmt.Sprint("ca-", m)).Public().(ed25519.PublicKey)}
}

// Admitting returns the proposal that adds so many participants to c.
func (k *Keys) Admitting(c *identity.Cluster, participants wire.MemberID) *wire.Cluster {
	next := c.Unchanged()
	for m := range participants {
		must(0, identity.Admit(next, k.Participant(c.Members()+m)))
	}
	return next
}

// Crowded is New for a cluster that is founded with participants, whose ids follow the voters'.
func Crowded(voters int, participants wire.MemberID, seed uint64, edits ...func(*wire.Cluster)) *Keys {
	k := New(voters, seed)
	config := k.Admitting(k.Cluster, participants)
	config.Version = 1
	for _, edit := range edits {
		edit(config)
	}
	k.Cluster = must(identity.NewCluster(config))
	return k
}

// Closed stands for a closed seat in Seated.
const Closed = wire.NoMember - 1

// Seated is an edit for New that gives these members the seats, in order. wire.NoMember leaves one empty.
func Seated(members ...wire.MemberID) func(*wire.Cluster) {
	return func(config *wire.Cluster) {
		roster := &wire.Roster{Number: 1}
		size := len(members)
		for _, m := range members {
			seat := &wire.RosterSeat{Closed: m == Closed}
			if seat.Closed {
				size--
			} else if m != wire.NoMember {
				seat.Member = new(uint32(m))
			}
			roster.Seats = append(roster.Seats, seat)
		}
		roster.Faulty = uint32(identity.MostFaulty(size))
		config.Roster = wire.Encode(roster)
	}
}

// Stores is an edit for New that gives each member M the next of counts, in turn, of stores at store-M-K:7400.
func Stores(counts ...int) func(*wire.Cluster) {
	return func(config *wire.Cluster) {
		for id, m := range config.Members {
			for k := range counts[id%len(counts)] {
				m.Stores = append(m.Stores, []byte(StoreAddress(wire.MemberID(id), k)))
			}
		}
	}
}

// StoreAddress is where Stores puts a member's kth store.
func StoreAddress(m wire.MemberID, k int) string { return fmt.Sprintf("store-%d-%d:7400", m, k) }

// Cheap swaps Ed25519 for a hash that anyone could forge, but that still fails under
// the wrong key or for other bytes. Call it before using k.
func (k *Keys) Cheap() *Keys {
	k.Cluster = k.Cluster.WithScheme(CheapScheme{})
	return k
}

// Authority returns a member's CA.
func (k *Keys) Authority(m wire.MemberID) identity.Authority {
	return must(identity.NewAuthority(memberName(m), k.Key(fmt.Sprint("ca-", m))))
}

// Credential issues a new key and certificate at each call. With the Broker role
// it is always the same one, for the broker's statement key, and holds Relay too.
func (k *Keys) Credential(m wire.MemberID, roles identity.Roles) *identity.Credential {
	if roles.Has(identity.Broker) {
		return k.issue(m, "broker", roles|identity.Relay, k.brokerKey(m))
	}
	k.mu.Lock()
	k.issued++
	name := fmt.Sprint("client-", k.issued)
	k.mu.Unlock()
	return k.issue(m, name, roles, k.Key(name))
}

// Limited is like Credential, for a certificate with these roles and limits.
func (k *Keys) Limited(m wire.MemberID, roles identity.Roles, limits identity.Limits) *identity.Credential {
	cr := k.Credential(m, roles)
	peer := cr.Peer
	peer.Limits = limits
	return must(identity.NewCredential(k.Cluster, m, must(k.Authority(m).Issue(peer)), cr.Signer))
}

// Issued is like Credential, for a certificate that begins so many seconds later.
func (k *Keys) Issued(m wire.MemberID, roles identity.Roles, seconds int64) *identity.Credential {
	cr := k.Credential(m, roles)
	peer := cr.Peer
	peer.NotBefore += seconds * 1e9
	return must(identity.NewCredential(k.Cluster, m, must(k.Authority(m).Issue(peer)), cr.Signer))
}

// CAAdmin returns an admin's credential for the key of a member's CA.
func (k *Keys) CAAdmin(m wire.MemberID) *identity.Credential {
	return k.issue(m, "ca", identity.Admin, k.Authority(m).Signer)
}

func (k *Keys) issue(m wire.MemberID, name string, roles identity.Roles, key crypto.Signer) *identity.Credential {
	der := must(k.Authority(m).Issue(identity.Peer{Name: name, Roles: roles, Key: must(identity.KeyOf(key)), NotAfter: notAfter}))
	return must(identity.NewCredential(k.Cluster, m, der, key))
}

// Notary signs a founder's statements.
func (k *Keys) Notary(seat wire.Seat) *identity.Notary { return k.NotaryIn(k.Cluster, seat) }

// NotaryIn signs with the first key of whoever has a seat in c.
func (k *Keys) NotaryIn(c *identity.Cluster, seat wire.Seat) *identity.Notary {
	m := c.Roster().RunnerAt(seat)
	return identity.NewNotary(c, m, k.brokerKey(m))
}

// BrokerCredential is a broker's, for a key that replaces its first.
func (k *Keys) BrokerCredential(m wire.MemberID, key ed25519.PrivateKey) *identity.Credential {
	return k.issue(m, "broker", identity.Broker|identity.Relay, key)
}

// Key returns the same key for the same seed and label.
func (k *Keys) Key(label string) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, k.seed, "/", label))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (k *Keys) brokerKey(m wire.MemberID) ed25519.PrivateKey { return k.Key(fmt.Sprint("broker-", m)) }

// Changed returns the version after c, as edit leaves it.
func Changed(c *identity.Cluster, edit func(*wire.Cluster)) *identity.Cluster {
	config := proto.CloneOf(c.Config)
	config.Version++
	edit(config)
	return must(c.Next(config))
}

func memberName(m wire.MemberID) string { return fmt.Sprint("bank-", m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic("identitytest: " + err.Error())
	}
	return value
}

// CheapScheme is the scheme that Cheap puts in place.
type CheapScheme struct{}

// Sign implements identity.Scheme.
func (CheapScheme) Sign(signer crypto.Signer, message []byte) ([]byte, error) {
	key, err := identity.KeyOf(signer)
	return cheapSignature(key, message), err
}

// Verify implements identity.Scheme.
func (CheapScheme) Verify(claims ...identity.Claim) bool {
	return !slices.ContainsFunc(claims, func(c identity.Claim) bool {
		return !bytes.Equal(c.Signature, cheapSignature(c.Key, c.Message))
	})
}

func cheapSignature(key identity.PublicKey, message []byte) []byte {
	sum := sha256.Sum256(message)
	return slices.Concat(key[:], sum[:])
}
