package identity_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got error %v, want one with %q", err, text)
	}
}

func TestQuorumSizes(t *testing.T) {
	for n, want := range map[int][3]int{4: {1, 2, 3}, 7: {2, 3, 5}} {
		c := identitytest.New(n, 1).Cluster
		if got := [3]int{c.Faulty(), c.Witnesses(), c.Quorum()}; got != want {
			t.Errorf("n = %d: got %v, want %v", n, got, want)
		}
	}
}

func TestFingerprintIsTheSameWithDefaultsSpelledOut(t *testing.T) {
	c := identitytest.New(4, 1).Cluster
	if got := c.Group(identitytest.Group).SessionTimeout; got != int64(3*time.Second) {
		t.Errorf("session timeout is %d", got)
	}
	if got := c.Config.Settings.CheckpointBytes; got != 1<<27 {
		t.Errorf("checkpoints fall every %d bytes, want an eighth of retention", got)
	}
	again, err := identity.NewCluster(c.Config)
	if err != nil || again.ID != c.ID || identitytest.New(4, 1).Cluster.ID != c.ID {
		t.Errorf("the fingerprint changed (error %v)", err)
	}
}

func TestBadConfigurationsAreNamed(t *testing.T) {
	c := identitytest.New(7, 1).Cluster
	for want, edit := range map[string]func(*wire.Cluster){
		"3f+1 members":            func(w *wire.Cluster) { w.Members, w.Rules = w.Members[:6], uint32(identity.FourthRules) },
		"held by a member":        func(w *wire.Cluster) { w.Members = w.Members[:6] },
		"list of members":         func(w *wire.Cluster) { w.Members[0].Name = "other" },
		"share a key":             func(w *wire.Cluster) { w.Members[1].Ca = w.Members[0].Ca },
		"share the address":       func(w *wire.Cluster) { w.Members[1].Address = w.Members[0].Address },
		"HOST:PORT":               func(w *wire.Cluster) { w.Members[1].Address = "nowhere" },
		"32 bytes":                func(w *wire.Cluster) { w.Members[1].BrokerKey = nil },
		"16 bytes":                func(w *wire.Cluster) { w.Members[1].Revoked = [][]byte{{1}} },
		"retention_age":           func(w *wire.Cluster) { w.Settings = nil },
		"from 1 to 4096":          func(w *wire.Cluster) { w.Topics[0].Lanes = 4097 },
		"another number of lanes": func(w *wire.Cluster) { w.Topics[0].Lanes++ },
		"already a topic":         func(w *wire.Cluster) { w.Topics = append(w.Topics, w.Topics[0]) },
		"ASCII letters":           func(w *wire.Cluster) { w.Groups[0].Name = "a\x1b[2J" },
		"no member 7":             func(w *wire.Cluster) { w.Topics[0].Writers = []uint32{7} },
		"listed twice":            func(w *wire.Cluster) { w.Topics[0].Writers = []uint32{1, 1} },
		"must be a reader":        func(w *wire.Cluster) { w.Topics[0].Readers = nil },
		"no topic with id":        func(w *wire.Cluster) { w.Groups[0].Topic = 0 },
		"offsets cannot":          func(w *wire.Cluster) { w.Groups[0].Start = make([]uint64, identitytest.Lanes) },
		"session_timeout":         func(w *wire.Cluster) { w.Groups[0].SessionTimeout = -1 },
		"does not follow":         func(w *wire.Cluster) { w.Version, w.Groups = 1, nil },
	} {
		config := proto.CloneOf(c.Config)
		config.Version++
		edit(config)
		_, err := c.Next(config)
		wantError(t, err, want)
	}
}

func TestTrustMovesOnlyForward(t *testing.T) {
	first, unchanged := identitytest.New(4, 1).Cluster, func(*wire.Cluster) {}
	second := identitytest.Changed(first, unchanged)
	trust := identity.NewTrust(first)
	trust.Set(identitytest.Changed(identitytest.New(4, 2).Cluster, unchanged))
	trust.Set(second)
	trust.Set(first)
	if trust.Cluster() != second {
		t.Error("trust moved back, or to another cluster")
	}
}

func TestSignatureBindsKeyDomainClusterAndBody(t *testing.T) {
	for _, keys := range []*identitytest.Keys{identitytest.New(4, 1), identitytest.New(4, 1).Cheap()} {
		c, cred, body := keys.Cluster, keys.Credential(0, identity.Producer), []byte("body")
		key := cred.Peer.Key
		sig, err := c.Sign(cred.Signer, "a", body)
		if err != nil || !c.Verify(key, "a", body, sig) {
			t.Fatalf("a good signature failed (error %v)", err)
		}
		other := c.Founded([]byte("again"))
		if c.Verify(key, "b", body, sig) || c.Verify(key, "a", nil, sig) || c.Verify(key, "a", body, sig[1:]) ||
			c.Verify(keys.Credential(0, identity.Producer).Peer.Key, "a", body, sig) || other.Verify(key, "a", body, sig) {
			t.Error("a signature passed for something else")
		}
		checker := c.NewChecker()
		for range 3 {
			if !checker.OK() {
				t.Error("good signatures failed together")
			}
			checker.Add(key, "a", body, sig)
		}
		if checker.Add(key, "b", body, sig); checker.OK() {
			t.Error("a bad signature passed among good ones")
		}
	}
}

func TestSmallOrderSignatureIsJudgedTheSameAloneAndInABatch(t *testing.T) {
	// Zero bytes encode a point of order four, which ZIP-215 accepts as key and as R.
	c, sig := identitytest.New(4, 1).Cluster, make([]byte, identity.SignatureSize)
	checker := c.NewChecker()
	for i := range byte(16) {
		checker.Add(identity.PublicKey{}, "a", []byte{i}, sig)
		if !c.Verify(identity.PublicKey{}, "a", []byte{i}, sig) || !checker.OK() {
			t.Fatalf("message %d was refused", i)
		}
	}
}

func TestAdmits(t *testing.T) {
	keys := identitytest.New(4, 1)
	c, worker, broker := keys.Cluster, keys.Credential(1, identity.Worker), keys.Credential(1, identity.Broker)
	if err := c.Admits(identity.PeerFromWire(worker.Peer.Wire()), 1); err != nil {
		t.Fatal(err)
	}
	wantError(t, c.Admits(worker.Peer, worker.Peer.NotAfter+1), "expired")
	wantError(t, c.Admits(worker.Peer, -1), "not valid before")
	_, err := c.Authenticate(2, worker.Certificate)
	wantError(t, err, "not from the current CA")

	revoked := identitytest.Changed(c, func(w *wire.Cluster) { w.Members[1].Revoked = [][]byte{worker.Peer.Serial[:]} })
	wantError(t, revoked.Admits(worker.Peer, 1), "revoked")

	banned := identitytest.Changed(c, func(w *wire.Cluster) { w.Members[1].Banned = true })
	wantError(t, banned.Admits(worker.Peer, 1), "banned")
	if banned.Admits(broker.Peer, 1) != nil || banned.MayWrite(1, 1) || !banned.MayWrite(2, 1) {
		t.Error("a ban must stop one member's clients and nothing else")
	}

	replaced := identitytest.Changed(c, func(w *wire.Cluster) { w.Members[1].Ca = identitytest.New(4, 2).Authority(1).Certificate })
	wantError(t, replaced.Admits(worker.Peer, 1), "not from the current CA")
	_, err = replaced.Authenticate(1, worker.Certificate)
	wantError(t, err, "not from the current CA")
}

func TestClientCannotHideBehindTheBrokerRole(t *testing.T) {
	_, err := identity.ParseRoles([]string{"broker", "producer"})
	wantError(t, err, "client's role")
}

func TestRequestCannotBeReplayedUnderAnotherCertificateForItsKey(t *testing.T) {
	keys := identitytest.New(4, 1)
	cred := keys.Credential(0, identity.Admin)
	sent, err := cred.SignRequest(keys.Cluster, &wire.Request{Expires: 7})
	if err != nil {
		t.Fatal(err)
	}
	got, err := keys.Cluster.OpenRequest(sent.Signed)
	if err != nil || got.ID != sent.ID || got.Peer != cred.Peer || got.Body.Expires != 7 {
		t.Fatalf("opened %+v, error %v", got, err)
	}
	replay := proto.CloneOf(sent.Signed)
	replay.Member = 3
	if replay.Certificate, err = keys.Authority(3).Issue(cred.Peer); err != nil {
		t.Fatal(err)
	}
	_, err = keys.Cluster.OpenRequest(replay)
	wantError(t, err, "bad signature")
}

func TestARequestCannotDecodeIntoAGreatManyEntries(t *testing.T) {
	keys := identitytest.New(4, 1)
	next := &wire.Cluster{Groups: slices.Repeat([]*wire.Group{{}}, 200_000)}
	sent, err := keys.Credential(0, identity.Reader).SignRequest(keys.Cluster, &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: next}}})
	if err != nil {
		t.Fatal(err)
	}
	_, err = keys.Cluster.OpenRequest(sent.Signed)
	wantError(t, err, "fields")
}

func TestProofNeedsOneRootFromEnoughDistinctBrokers(t *testing.T) {
	keys := identitytest.New(7, 1)
	leaf := wire.Encode(&wire.Result{Request: []byte("id")})
	tree := proof.NewTree([]proof.Hash{{1}, proof.Sum(proof.KindResult, leaf)})
	sign := func(broker wire.MemberID, height uint64, root proof.Hash) *wire.Signed {
		return keys.Notary(wire.Seat(broker)).Sign(identity.DomainRoot, &wire.Root{Height: height, Tree: root[:]})
	}
	a, b, c := sign(0, 5, tree.Root()), sign(1, 5, tree.Root()), sign(2, 5, tree.Root())
	forged := &wire.Signed{Broker: 2, Body: a.Body, Signature: a.Signature}
	for name, test := range map[string]struct {
		roots []*wire.Signed
		ok    bool
	}{
		"enough":           {[]*wire.Signed{a, b, c}, true},
		"bad among good":   {[]*wire.Signed{forged, nil, sign(3, 9, tree.Root()), a, b, c}, true},
		"one broker twice": {[]*wire.Signed{a, b, b}, false},
		"forged":           {[]*wire.Signed{a, b, forged}, false},
		"another height":   {[]*wire.Signed{a, b, sign(2, 6, tree.Root())}, false},
		"another tree":     {[]*wire.Signed{sign(0, 5, proof.Hash{}), sign(1, 5, proof.Hash{}), sign(2, 5, proof.Hash{})}, false},
	} {
		var result wire.Result
		root, err := keys.Cluster.OpenProven(proof.KindResult, &wire.Proven{Leaf: leaf, Path: tree.Path(1), Roots: test.roots}, &result)
		if (err == nil) != test.ok || test.ok && (root.Height != 5 || string(result.Request) != "id") {
			t.Errorf("%s: root %v, error %v", name, root, err)
		}
	}
}

func FuzzOpenRequest(f *testing.F) {
	keys := identitytest.New(4, 1)
	sent, err := keys.Credential(0, identity.Admin).SignRequest(keys.Cluster, &wire.Request{Expires: 7})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(wire.Encode(sent.Signed))
	f.Fuzz(func(t *testing.T, b []byte) {
		var signed wire.SignedRequest
		if wire.Decode(b, &signed) != nil {
			return
		}
		if got, err := keys.Cluster.OpenRequest(&signed); err == nil && got.ID != sent.ID {
			t.Errorf("opened a request that nobody signed: %v", got)
		}
	})
}

func FuzzNext(f *testing.F) {
	c := identitytest.New(4, 1).Cluster
	f.Add(wire.Encode(identitytest.Changed(c, func(*wire.Cluster) {}).Config))
	f.Fuzz(func(t *testing.T, b []byte) {
		var config wire.Cluster
		if wire.Decode(b, &config) != nil {
			return
		}
		if next, err := c.Next(&config); err == nil && (next.ID != c.ID || next.Members() != c.Members() || next.Roster().Hash() != c.Roster().Hash()) {
			t.Errorf("became another cluster: %v", next.Config)
		}
	})
}

// FuzzPackedLists reaches the lists that a configuration holds as bytes.
func FuzzPackedLists(f *testing.F) {
	c := identitytest.New(4, 1).Cluster
	key := bytes.Repeat([]byte{9}, 32)
	entries := identity.EncodeTopicKeys([]identity.TopicKey{{Public: key}, {Topic: identitytest.Topic, Generation: 1, Public: key}})
	with := func(first, second, archives []byte) (*identity.Cluster, error) {
		config := proto.CloneOf(c.Config)
		config.Members[0].ReadingKey, config.Members[0].TopicKeys, config.Topics[0].Archives = key, [][]byte{first, second}, archives
		return c.Instead(config)
	}
	listed := identity.ListArchives([]uint32{0, 1, 2, 3})
	if _, err := with(entries[0], entries[1], listed); err != nil {
		f.Fatal(err)
	}
	f.Add(entries[0], entries[1], listed)
	f.Fuzz(func(t *testing.T, first, second, archives []byte) {
		next, err := with(first, second, archives)
		if err != nil {
			return
		}
		if keys := identity.TopicKeys(next.Member(0)); !slices.EqualFunc(identity.EncodeTopicKeys(keys), [][]byte{first, second}, bytes.Equal) {
			t.Errorf("%x and %x are read as %v", first, second, keys)
		}
		if members := identity.ArchivesOf(next.Config.Topics[0]); !bytes.Equal(identity.ListArchives(members), archives) {
			t.Errorf("%x is read as %v", archives, members)
		}
	})
}
