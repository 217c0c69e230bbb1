package control_test

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// life is a cluster whose members go on changing.
type life struct {
	*controltest.Chain
	t    *testing.T
	made int
	file *identity.Chain
}

func newLife(t *testing.T, rules identity.Rules) *life {
	return &life{Chain: controltest.New(identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(rules) }).Cheap()), t: t}
}

func (l *life) key() ed25519.PrivateKey {
	l.made++
	return l.Keys.Key(fmt.Sprint("fresh-", l.made))
}

func (l *life) readingKey() []byte {
	key, err := ecdh.X25519().NewPrivateKey(l.key().Seed())
	if err != nil {
		l.t.Fatal(err)
	}
	return key.PublicKey().Bytes()
}

func (l *life) ca(m *wire.Member) []byte {
	ca, err := identity.NewAuthority(m.Name, l.key())
	if err != nil {
		l.t.Fatal(err)
	}
	if identity.IsParticipant(m) {
		return identity.ParticipantCA(m.Name, ca.Certificate)
	}
	return ca.Certificate
}

// try reports whether a vote for an edit took force.
func (l *life) try(edit func(*wire.Cluster) error) bool {
	l.Advance(time.Second)
	var err error
	before := l.State.Cluster().Version()
	if requests := l.Change(func(c *wire.Cluster) { err = edit(c) }); err == nil {
		l.Decide(nil, requests...)
		l.Decide(nil)
	}
	return l.State.Cluster().Version() > before
}

func (l *life) vote(edit func(*wire.Cluster)) {
	l.t.Helper()
	if !l.try(func(c *wire.Cluster) error { edit(c); return nil }) {
		l.t.Fatal("a vote was refused")
	}
}

// step has every broker say that it has all history.
func (l *life) step() {
	c := l.State.Cluster()
	_, candidate := c.Roster().Candidate()
	members := []wire.MemberID{candidate}
	for _, seat := range c.Roster().Held() {
		members = append(members, c.MemberAt(seat))
	}
	var words []*identity.Request
	for _, m := range members {
		if m != wire.NoMember {
			ping := &wire.Request_Ping{Ping: &wire.Ping{WholeUnder: c.Roster().Number()}}
			words = append(words, l.Sign(l.Keys.In(c).Credential(m, identity.Broker), &wire.Request{Op: ping}))
		}
	}
	l.Decide(nil, words...)
	l.Decide(nil)
}

// change makes one at random, which the cluster may refuse. Only the last voter is spare, so only it is banned or has other keys.
func (l *life) change(random *rand.Rand) {
	c := l.State.Cluster()
	held, some, kind := c.Roster().Held(), wire.MemberID(random.IntN(int(c.Members()))), random.IntN(16)
	spare := c.MemberAt(held[len(held)-1])
	switch {
	case c.Member(spare).Banned && kind%2 == 0:
		l.try(func(next *wire.Cluster) error { return identity.Expel(next, spare) })
		return
	case c.Member(spare).Banned:
		l.vote(func(next *wire.Cluster) { next.Members[spare].Banned = false })
		return
	case kind > 12 && c.Roster().Changing():
		l.step()
		return
	}
	l.try(func(next *wire.Cluster) error {
		switch m := next.Members[some]; kind {
		case 0:
			return identity.Admit(next, l.Keys.Member(c.Members()))
		case 1, 2:
			return identity.Admit(next, l.Keys.Participant(c.Members()))
		case 3:
			return identity.Swap(next, l.Keys.Member(c.Members()), some)
		case 4:
			return identity.Remove(next, some)
		case 5:
			return identity.Expel(next, some)
		case 6:
			return identity.Cancel(next)
		case 7:
			next.Members[spare].Banned = true
		case 8:
			m.Address = fmt.Sprintf("moved-%d:1", next.Version)
		case 9:
			m.Ca, m.FormerCa = l.ca(m), m.Ca
		case 10:
			m.ReadingKey = l.readingKey()
		case 11:
			next.Members[spare].BrokerKey = l.key().Public().(ed25519.PublicKey)
		default:
			next.Rules = uint32(min(c.Rules()+1+identity.Rules(random.IntN(2)), identity.NewestRules))
		}
		return nil
	})
	if first := c.Member(spare).BrokerKey; !bytes.Equal(first, l.State.Cluster().Member(spare).BrokerKey) {
		l.vote(func(next *wire.Cluster) { next.Members[spare].BrokerKey = first })
	}
}

func (l *life) export() *identity.Chain {
	l.t.Helper()
	chain, err := cmp.Or(l.file, identity.NewChain(l.Keys.Cluster)).Follow(identity.Links(l.Proofs()...)...)
	if err != nil || !identity.SameContacts(chain.Cluster(), l.State.Cluster()) {
		l.t.Fatalf("an export of version %d ends at version %d: %v", l.State.Cluster().Version(), chain.Cluster().Version(), err)
	}
	if c := l.State.Cluster(); chain.Lacks(c) {
		change := c.Restatement(l.Keys.NotaryIn(c, c.Roster().Held()[0]))
		for _, seat := range c.Roster().Held()[1:] {
			change.Confirmations = append(change.Confirmations, c.Restatement(l.Keys.NotaryIn(c, seat)).Confirmations...)
		}
		if chain, err = chain.Follow(identity.Links(change)...); err != nil {
			l.t.Fatal(err)
		}
	}
	l.file = chain
	return chain
}

// recoverFrom returns what a recovery from a backup makes of it, and the era's certificate.
func (l *life) recoverFrom(backup *control.State, file *identity.Chain) (*identity.Cluster, *wire.Link) {
	l.t.Helper()
	keys, state := file.Cluster(), backup.Clone()
	opening := identitytest.Opening(state.Cluster(), control.SerialStep, state.Height(), state.Height())
	opening.Members, opening.Roster, opening.Rules = state.NewerContacts(&wire.RecoveryStatement{
		Members: keys.Contacts(), Roster: keys.Roster().Later(), Rules: keys.KeptRules(), Keys: keys.Stage().Wire(),
	})
	block, err := state.OpenNext(control.OpeningBlock(state.Height()+1, wire.Encode(opening)))
	if err != nil {
		l.t.Fatalf("no recovery from version %d: %v", backup.Cluster().Version(), err)
	}
	var voters []*identity.Notary
	for _, seat := range keys.Roster().Held() {
		voters = append(voters, l.Keys.NotaryIn(keys, seat))
	}
	return state.Apply(block).Cluster, identitytest.Certify(keys, opening, voters...)
}

func TestAnyLifeLeavesAClusterThatCanBeExportedJoinedAndRecovered(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			l := newLife(t, identity.NewestRules-identity.Rules(seed%4))
			var backups []*control.State
			var files []*identity.Chain
			for range 20 {
				backups, files = append(backups, l.State.Clone()), append(files, l.export())
				l.change(random)
			}
			last, now := l.export(), l.State.Cluster()
			for i, backup := range backups {
				if _, err := last.Outranks(files[i]); err != nil {
					t.Fatalf("a client with the file of version %d cannot follow: %v", backup.Cluster().Version(), err)
				}
				recovered, certificate := l.recoverFrom(backup, last)
				file, err := last.Follow(certificate)
				if err != nil || !identity.SameContacts(recovered, now) || !identity.SameContacts(file.Cluster(), now) {
					t.Fatalf("a recovery from version %d has other members or keys: %v", backup.Cluster().Version(), err)
				}
				free := slices.DeleteFunc(slices.Clone(recovered.Roster().Held()), func(s wire.Seat) bool { return recovered.Broker(s).Banned })
				if recovered.Rules() >= identity.SixthRules && len(free) < recovered.Quorum() {
					t.Fatalf("after a recovery from version %d, only %d members can vote", backup.Cluster().Version(), len(free))
				}
				if recovered.Private(identitytest.TopicID) {
					t.Fatalf("a recovery from version %d turns the topic private", backup.Cluster().Version())
				}
			}
		})
	}
}

func TestARecoveryKeepsALaterReadingKeyAndTheRulesThatKeepIt(t *testing.T) {
	l := newLife(t, identity.FifthRules)
	l.vote(func(c *wire.Cluster) { c.Members[3].ReadingKey = l.readingKey() })
	backup, key := l.State.Clone(), l.readingKey()
	l.vote(func(c *wire.Cluster) { c.Rules = uint32(identity.SixthRules) })
	l.vote(func(c *wire.Cluster) { c.Members[3].ReadingKey = key })
	if c, _ := l.recoverFrom(backup, l.export()); !bytes.Equal(c.Member(3).ReadingKey, key) || c.Rules() != identity.SixthRules {
		t.Errorf("the replaced key is back, or the rules are %d", c.Rules())
	}
}

func TestARecoveryKeepsWhatAMemberRevokedAndPublishedBeforeItChangedItsCA(t *testing.T) {
	l := newLife(t, identity.NewestRules)
	l.vote(func(c *wire.Cluster) { c.Members[3].ReadingKey = l.readingKey() })
	leaked, key := l.Keys.Credential(3, identity.Reader), l.readingKey()
	publication, err := l.State.Cluster().Publish(l.Keys.Key("ca-3"), 3, identity.EncodeTopicKeys([]identity.TopicKey{{Public: key}}))
	if err != nil {
		t.Fatal(err)
	}
	l.Decide(nil, l.Sign(l.Keys.Credential(3, identity.Admin), publication))
	l.Decide(nil, l.Revoke(leaked))
	backup := l.State.Clone()
	l.vote(func(c *wire.Cluster) { c.Members[3].Ca, c.Members[3].FormerCa = l.ca(c.Members[3]), c.Members[3].Ca })
	l.vote(func(c *wire.Cluster) { c.Members[3].FormerCa = nil })
	c, _ := l.recoverFrom(backup, l.export())
	if !c.Revoked(leaked.Peer) {
		t.Error("the revocation is undone")
	}
	if !bytes.Equal(identity.KeyInForce(c.Member(3), "").Public, key) {
		t.Error("the reading key that the revoked holder had is back")
	}
}

func TestALiftedBanDoesNotComeBackBesideAnExpulsion(t *testing.T) {
	l := newLife(t, identity.NewestRules)
	l.vote(func(c *wire.Cluster) { c.Members[3].Banned = true })
	backup := l.State.Clone()
	l.vote(func(c *wire.Cluster) { c.Members[3].Banned = false })
	l.vote(func(c *wire.Cluster) { _ = identity.Expel(c, 2) })
	if c, _ := l.recoverFrom(backup, l.export()); c.Member(3).Banned || !c.Gone(2) {
		t.Errorf("the members are %v", c.Config.Members)
	}
}

func TestAProposerCannotChooseANewcomersTopicKeys(t *testing.T) {
	l := newLife(t, identity.NewestRules)
	newcomer := l.Keys.Member(4)
	newcomer.ReadingKey, newcomer.TopicKeys = l.readingKey(), identity.EncodeTopicKeys([]identity.TopicKey{{Public: l.readingKey()}})
	l.vote(func(c *wire.Cluster) { _ = identity.Admit(c, newcomer) })
	if !bytes.Equal(identity.KeyInForce(l.State.Cluster().Member(4), "").Public, newcomer.ReadingKey) {
		t.Error("writers would encrypt for another key than that on the newcomer's card")
	}
}

func TestNoOpenTopicComesToLeaveOutAParticipant(t *testing.T) {
	l := newLife(t, identity.FifthRules)
	admit := func(c *wire.Cluster) { _ = identity.Admit(c, l.Keys.Participant(wire.MemberID(len(c.Members)))) }
	forVoters := func(name string, private bool) func(*wire.Cluster) error {
		return func(c *wire.Cluster) error {
			c.Topics = append(c.Topics, &wire.Topic{Id: uint32(len(c.Topics) + 1), Name: name, Lanes: 1, Readers: []uint32{0, 1, 2, 3}, Private: private})
			return nil
		}
	}
	l.vote(admit)
	if !l.try(forVoters("earlier", false)) {
		t.Fatal("the fifth rules have changed")
	}
	l.vote(func(c *wire.Cluster) { c.Rules = uint32(identity.SixthRules) })
	if l.try(forVoters("later", false)) || !l.try(forVoters("later", true)) {
		t.Error("a topic for voters alone was not made private")
	}
	if l.vote(admit); l.State.Cluster().MayRead(5, 2) || !l.State.Cluster().MayRead(5, identitytest.TopicID) {
		t.Errorf("with another participant, the topics are %v", l.State.Cluster().Config.Topics)
	}
}

func TestAVoterLeavesOnlyOnceNoTopicListsItsArchive(t *testing.T) {
	l := newLife(t, identity.NewestRules)
	list := func(members ...uint32) func(*wire.Cluster) error {
		return func(c *wire.Cluster) error {
			c.Topics[0].Archives = identity.ListArchives(members)
			return nil
		}
	}
	swap := func(c *wire.Cluster) error { return identity.Swap(c, l.Keys.Member(4), 3) }
	if !l.try(list(1, 2, 3)) || l.try(swap) {
		t.Error("a listed member may leave")
	}
	if !l.try(list(0, 1, 2)) || !l.try(swap) || l.try(list(1, 2, 3)) {
		t.Error("an unlisted one may not, or a leaver may be listed")
	}
}

// A ban makes no link, so the chain of a first recovery need not have it.
func TestASecondRecoveryKeepsABanThatItsBackupHas(t *testing.T) {
	l := newLife(t, identity.NewestRules)
	l.vote(func(c *wire.Cluster) { c.Members[3].Banned = true })
	file := l.export()
	_, first := l.recoverFrom(l.State, file)
	file, err := file.Follow(first)
	if c, _ := l.recoverFrom(l.State, file); err != nil || !c.Member(3).Banned {
		t.Errorf("the ban is lifted (error %v)", err)
	}
}

func TestOneMembersPublicationsDoNotGrowTheStateWithoutBound(t *testing.T) {
	l := newLife(t, identity.NewestRules)
	l.vote(func(c *wire.Cluster) { c.Members[3].ReadingKey = l.readingKey() })
	keys := make([]identity.TopicKey, identity.MaxTopicKeys)
	publish := func(round uint32) (accepted bool) {
		before := l.State.Cluster().Version()
		for i := range keys {
			keys[i] = identity.TopicKey{Topic: fmt.Sprintf("%064d", i), Generation: round + 1, Public: l.State.Cluster().Member(3).ReadingKey}
		}
		publication, err := l.State.Cluster().Publish(l.Keys.Key("ca-3"), 3, identity.EncodeTopicKeys(keys))
		if err != nil {
			t.Fatal(err)
		}
		l.Decide(nil, l.Sign(l.Keys.Credential(3, identity.Admin), publication))
		return l.State.Cluster().Version() > before
	}
	for round := uint32(0); publish(round); round++ {
		for range 600 {
			l.Advance(time.Second)
			l.Decide(nil)
		}
		if size := len(wire.Encode(l.State.Snapshot())); size > 2<<20 {
			t.Fatalf("after %d publications, every checkpoint has %d bytes of them for ever", round+1, size)
		}
	}
	if l.vote(func(c *wire.Cluster) { c.Settings.MaxWorkers-- }); !publish(1000) {
		t.Error("a vote gave no room")
	}
}
