package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/pass"
	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

var firstChapter = payloads.Chapter{Height: 10, Hash: proof.Hash{1}}

func TestALargeReadGoesToTheStoreThatLastHadItsStream(t *testing.T) {
	r := newRig(t, 3)
	home, keeper, other := r.stores[0], r.stores[1], r.stores[2]
	usual, stray := r.bundle(0, 100), r.bundle(1, 200)
	if err := errors.Join(r.keep(r.id(keeper), usual), r.keep(r.id(other), stray)); err != nil {
		t.Fatal(err)
	}
	part, event := eventOf(usual)
	parts, want := slices.Repeat([]payloads.Part{part}, 1000), slices.Repeat([][]byte{event}, 1000)
	askedOfOther := func() int {
		before := other.Usage.ReadFrom(self)
		if got := r.read(home.Bulk(), home.Loop, parts...); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatal("the events were read wrongly")
		}
		r.RunFor(10 * time.Millisecond)
		return other.Usage.ReadFrom(self) - before
	}
	if first, second := askedOfOther(), askedOfOther(); first < len(parts) || second >= len(parts) {
		t.Errorf("a store with none of the events was sent %d bytes, and then %d", first, second)
	}
	parts[500], want[500] = eventOf(stray)
	askedOfOther()
}

func TestABundlesWholeLife(t *testing.T) {
	for _, stores := range []int{0, 2} {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			r := newRig(t, stores)
			v, first, at := r.voter, r.voter.Process, payloads.Own
			if stores > 0 {
				first, at = r.stores[0].Process, r.id(r.stores[0])
			}
			passed, pulled, mended, discarded := r.bundle(0, 100), r.bundle(1, 200), r.bundle(2, 300), r.bundle(3, 400)
			if err := errors.Join(r.send(first, passed), r.keep(at, pulled), r.keep(at, discarded)); err != nil {
				t.Fatal(err)
			}
			if v.keptAt[passed.Ref] != at || v.relays[0].Member != 1 || v.relays[0].Roles != identity.Relay {
				t.Fatalf("the voter took the bundle at store %d, from %+v", v.keptAt[passed.Ref], v.relays[0])
			}
			if id, b := r.manifest(payloads.Name{Ref: passed.Ref}); id != at || b.Ref != passed.Ref || b.Whole() != (stores == 0) {
				t.Fatalf("the manifest came from store %d as %+v", id, b)
			}
			v.Discard(discarded.Ref)
			r.RunFor(recentFor + time.Second)
			if _, b := r.manifest(payloads.Name{Ref: discarded.Ref}); b != nil {
				t.Fatal("a discarded bundle was found")
			}

			table := tableOf(passed, pulled, mended)
			if held := r.file(firstChapter, table); !slices.Equal(held, []bool{true, true, false}) {
				t.Fatalf("before mending, the stores hold %v", held)
			}
			if err := r.mend(mended); err != nil {
				t.Fatal(err)
			}
			if offered, asked := r.file(firstChapter, table), r.file(firstChapter, nil); !slices.Equal(offered, []bool{true, true, true}) || !slices.Equal(asked, offered) {
				t.Fatalf("after mending, the stores hold %v and %v", offered, asked)
			}
			for i, b := range []*batch.Bundle{passed, pulled, mended} {
				part, event := eventOf(b)
				part.Chapter, part.Index = firstChapter, uint32(i)
				absent, _ := eventOf(discarded)
				want := [][]byte{event, nil, b.Bytes}
				if got := r.read(v, v.Loop, part, absent, part.Whole()); !slices.EqualFunc(got, want, bytes.Equal) {
					t.Errorf("the voter read bundle %d wrongly", i)
				}
				for _, s := range r.stores {
					if got := r.read(s.Bulk(), s.Loop, part, absent, part.Whole()); !slices.EqualFunc(got, want, bytes.Equal) {
						t.Errorf("store %s read bundle %d wrongly", s.cfg.Address, i)
					}
				}
			}
			if stores > 0 {
				v.floor = firstChapter.Height
				r.RunFor(time.Second)
				if held := r.file(firstChapter, nil); slices.Contains(held, true) {
					t.Errorf("below the floor, the stores hold %v", held)
				}
			}
		})
	}
}

// Whichever frame is lost with its connection, every call ends once, no answer is wrong,
// what was called synced is found, and the stores serve again.
func TestALinkMayBreakAtAnyFrame(t *testing.T) {
	for at, broke := 1, true; broke; at++ {
		r := newRig(t, 2)
		r.stores[0].Kill()
		r.breaker = breaker{at: at}
		r.stores[0] = r.startStore(r.stores[0].Machine, r.stores[0].cfg.Address)
		r.awaitServing()
		v, home := r.voter, r.stores[1]
		bundles := []*batch.Bundle{r.bundle(0, 100), r.bundle(1, 100), r.bundle(2, 100)}

		relay := r.relay(1, r.stores[0].Process)
		relay.conn.Send(nil, bundles[0].Bytes)
		r.await("the relay is answered or closed", 5*time.Second, func() bool { return relay.answers > 0 || relay.closed })
		err, answered := v.outcomes[bundles[0].Ref]
		synced := []bool{answered && err == nil, r.keep(r.id(r.stores[0]), bundles[1]) == nil, r.mend(bundles[2]) == nil}
		for _, b := range bundles {
			part, event := eventOf(b)
			for _, got := range slices.Concat(r.read(home.live(), home.Loop, part), r.read(home.Bulk(), home.Loop, part), r.read(v, v.Loop, part)) {
				if got != nil && !bytes.Equal(got, event) {
					t.Fatalf("frame %d: a read gave other bytes", at)
				}
			}
			if _, m := r.manifest(part.Name); m != nil && m.Ref != b.Ref {
				t.Fatalf("frame %d: another bundle's manifest came", at)
			}
		}
		r.file(firstChapter, tableOf(bundles...))
		broke, r.breaker.at = r.breaker.frames >= at, 0

		r.RunFor(lateEnough)
		r.awaitServing()
		held := r.file(firstChapter, tableOf(bundles...))
		for i, b := range bundles {
			if synced[i] && !held[i] || !broke && !synced[i] {
				t.Fatalf("frame %d: synced are %v, and held %v", at, synced, held)
			}
			for _, s := range r.stores {
				if s.inMemory(b.Ref) != nil {
					t.Fatalf("frame %d: bundle %d stays in memory", at, i)
				}
			}
		}
		if !broke && at < 30 {
			t.Fatalf("only %d frames were sent", at)
		}
	}
}

// lateEnough is past the time for which a store keeps any bundle in memory.
const lateEnough = 3 * recentFor

func TestAStoreWritesOnlyWhatItsVoterAdmits(t *testing.T) {
	r := newRig(t, 1)
	s, v := r.stores[0], r.voter
	var manifests []*batch.Bundle
	v.answer = func(_ payloads.ID, b *batch.Bundle) { manifests = append(manifests, b) }
	flood, other := r.relay(1, s.Process), r.relay(2, s.Process)
	const sent = 40
	for number := range uint64(sent) {
		flood.conn.Send(nil, r.bundle(number, 512<<10).Bytes)
		r.RunFor(5 * time.Millisecond)
	}
	if n := len(manifests); n < 16 || n > 17 {
		t.Fatalf("the store took %d unanswered bundles of half a MiB from one member", n)
	}
	last := r.bundle(sent, 100)
	other.conn.Send(nil, last.Bytes)
	r.await("another member's bundle passes", time.Second, func() bool { return manifests[len(manifests)-1].Ref == last.Ref })

	members := slices.Repeat([]wire.MemberID{1}, sent+1)
	members[len(manifests)-1] = 2
	for i := range sent + 1 {
		v.Skip(r.id(s), members[i], manifests[i].Ref)
		r.RunFor(10 * time.Millisecond)
	}
	if len(manifests) != sent+1 || len(s.disk.Loose()) > 0 || s.inMemory(manifests[0].Ref) != nil {
		t.Fatalf("%d bundles were skipped, and the disk has %v", len(manifests), s.disk.Loose())
	}
	if err := r.keep(r.id(s), manifests[0]); !errors.Is(err, payloads.ErrGone) {
		t.Fatalf("keeping a skipped bundle gave %v", err)
	}
}

func TestABundleSentTwiceSurvivesOneSkipAndItsConnection(t *testing.T) {
	r := newRig(t, 1)
	s, v, b := r.stores[0], r.voter, r.bundle(0, 100)
	var manifests []*batch.Bundle
	v.answer = func(_ payloads.ID, b *batch.Bundle) { manifests = append(manifests, b) }
	relay := r.relay(1, s.Process)
	relay.conn.Send(nil, b.Bytes)
	relay.conn.Send(nil, b.Bytes)
	r.await("both manifests come", time.Second, func() bool { return len(manifests) == 2 })
	relay.conn.Close()
	r.RunFor(100 * time.Millisecond)
	v.Skip(r.id(s), 1, b.Ref)
	if err := r.keep(r.id(s), manifests[1]); err != nil || !s.disk.Has(b.Ref) {
		t.Fatalf("keeping it gave %v", err)
	}
}

func TestAForgedBundleIsReportedAndNotPassed(t *testing.T) {
	r := newRig(t, 1)
	forged := slices.Clone(r.bundle(0, 100).Bytes)
	forged[0] ^= 1
	relay := r.relay(1, r.stores[0].Process)
	relay.conn.Send(nil, forged)
	r.RunFor(time.Second)
	if !relay.closed || r.voter.malformed != 1 || len(r.voter.outcomes) > 0 {
		t.Fatalf("closed is %v, and the voter got %d reports and kept %v", relay.closed, r.voter.malformed, r.voter.outcomes)
	}
}

func TestOnlyTheMembersOwnBrokerKeyIsAdmitted(t *testing.T) {
	r := newRig(t, 1)
	voter, store := r.voter.Machine.Address, r.stores[0].cfg.Address
	relay := r.keys.Credential(1, identity.Relay).Peer
	for _, tc := range []struct {
		channel transport.Channel
		address string
		first   []byte
	}{
		{storelink.ControlChannel, voter, wire.Marshal(&wire.ToVoter{Hello: &wire.StoreHello{Address: store}, Health: &wire.StoreHealth{}})},
		{pass.Channel(1), voter, wire.Marshal(&wire.PassedRelay{Relay: relay.Wire(), Store: 1})},
		{storelink.LiveChannel, store, nil},
		{storelink.BulkChannel, store, nil},
	} {
		for _, member := range []wire.MemberID{self, 1} {
			p := r.Machine("caller:7400").Start(identity.NewTrust(r.keys.Cluster), r.keys.Credential(member, identity.Broker))
			answered := wait(r, func(done func(bool)) {
				heard := false
				p.Network.Dial(p.Loop, tc.channel, transport.Target{Member: self, Address: tc.address}, func(c transport.Conn) transport.Handler {
					c.Send(tc.first)
					return transport.Handler{
						Receive: func(transport.Frame) (func(), error) { heard = true; return c.Close, nil },
						Closed:  func(error) { done(heard) },
					}
				}, func(err error) { t.Fatal(err) })
			})
			if answered != (member == self) {
				t.Errorf("on %s, member %d was answered: %v", tc.channel.Name, member, answered)
			}
		}
	}
}

func TestAStoreThatFailsIsDroppedAndComesBackWithItsBundles(t *testing.T) {
	restart := func(r *rig, s *testStore) { r.stores[0] = r.startStore(s.Machine, s.cfg.Address) }
	for name, tc := range map[string]struct{ fault, undo func(*rig, *testStore) }{
		"killed":     {func(_ *rig, s *testStore) { s.Kill() }, restart},
		"power loss": {func(_ *rig, s *testStore) { s.Machine.PowerLoss() }, restart},
		"frozen":     {func(_ *rig, s *testStore) { s.Freeze() }, func(_ *rig, s *testStore) { s.Thaw() }},
		"cut off":    {func(r *rig, s *testStore) { r.Partition(s.Machine) }, func(r *rig, _ *testStore) { r.Heal() }},
		"hung disk":  {func(_ *rig, s *testStore) { s.Machine.SyncTime = 4 * time.Second }, func(_ *rig, s *testStore) { s.Machine.SyncTime = 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			s, home, id := r.stores[0], r.stores[1], r.id(r.stores[0])
			before, during, elsewhere := r.bundle(0, 100), r.bundle(1, 100), r.bundle(2, 100)
			if err := errors.Join(r.send(s.Process, before), r.send(home.Process, elsewhere)); err != nil {
				t.Fatal(err)
			}
			tc.fault(r, s)
			began := r.Now()
			missing, _ := eventOf(r.bundle(9, 100))
			part, event := eventOf(elsewhere)
			if got := r.read(home.live(), home.Loop, missing, part); !bytes.Equal(got[1], event) || r.Now().Sub(began) > liveWait+10*time.Millisecond {
				t.Errorf("a live read took %v, and found %d bytes", r.Now().Sub(began), len(got[1]))
			}
			err := r.keep(id, during)
			if _, up := r.voter.connected[id]; !errors.Is(err, payloads.ErrGone) || up || r.Now().Sub(began) > 1300*time.Millisecond {
				t.Fatalf("after %v, keeping gave %v, and the store is connected: %v", r.Now().Sub(began), err, up)
			}
			if c := r.condition(s); c.State != wire.StoreCondition_UNREACHABLE || c.Problem == "" {
				t.Errorf("its condition is %v", c)
			}
			for range 20 {
				if r.RunFor(storelink.TickEvery); !home.Serving() {
					t.Fatalf("its sibling stopped serving: %s", home.Problem())
				}
			}
			tc.undo(r, s)
			r.awaitServing()
			s = r.stores[0]
			r.RunFor(5 * time.Second)
			if loose := r.voter.connected[r.id(s)]; r.id(s) == id || !slices.Contains(loose, before.Ref) || !slices.Equal(loose, s.disk.Loose()) {
				t.Errorf("it came back as %d with %v, and has %v", r.id(s), loose, s.disk.Loose())
			}
		})
	}
}

func TestAStoreIsSlowOnlyBesideABetterOne(t *testing.T) {
	for _, stores := range []int{1, 2} {
		r := newRig(t, stores)
		s := r.stores[0]
		r.RunFor(time.Second)
		s.Machine.SyncTime = 600 * time.Millisecond
		if err := r.keep(r.id(s), r.bundle(0, 100)); err != nil {
			t.Fatal(err)
		}
		if slow := r.condition(s).State == wire.StoreCondition_SLOW; slow != (stores > 1) {
			t.Errorf("with %d stores, it is %v", stores, r.condition(s).State)
		}
		s.Machine.SyncTime = 0
		r.await("it serves again", 5*time.Second, func() bool { return r.condition(s).State == wire.StoreCondition_SERVING })
	}
}

func TestAFullStoreSaysSoAndStillFeedsHomes(t *testing.T) {
	r := newRig(t, 2)
	s, home, b := r.stores[0], r.stores[1], r.bundle(0, 100)
	s.Machine.Disk.SetCapacity(64 << 20)
	for number := uint64(1); r.keep(r.id(s), r.bundle(number, 900<<10)) == nil; number++ {
		r.RunFor(20 * time.Millisecond)
	}
	r.await("it shows as full", time.Second, func() bool { return r.condition(s).State == wire.StoreCondition_FULL })
	if err := r.send(s.Process, b); !errors.Is(err, datadir.ErrFull) {
		t.Fatalf("keeping gave %v", err)
	}
	part, event := eventOf(b)
	if got := r.read(home.live(), home.Loop, part); !bytes.Equal(got[0], event) {
		t.Error("a sibling could not read it from memory")
	}
	if err := r.mend(b); err != nil || !home.disk.Has(b.Ref) {
		t.Errorf("mending did not go to the store with room: %v", err)
	}
}

func TestStoresOutliveTheirVoter(t *testing.T) {
	for name, fault := range map[string]func(*simhost.Process){"killed": (*simhost.Process).Kill, "frozen": (*simhost.Process).Freeze} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			s, b := r.stores[0], r.bundle(0, 100)
			if err := r.send(s.Process, b); err != nil {
				t.Fatal(err)
			}
			relay := r.relay(1, s.Process)
			fault(r.voter.Process)
			r.await("the store closes its clients", 3*time.Second, func() bool { return !s.Serving() && relay.closed })
			r.voter.Kill()
			r.RunFor(time.Minute)
			r.startVoter(r.voter.Machine)
			r.awaitServing()
			if at, m := r.manifest(payloads.Name{Ref: b.Ref}); m == nil || !slices.Equal(r.voter.connected[at], []batch.Ref{b.Ref}) {
				t.Fatalf("the new voter was told of %v", r.voter.connected)
			}
		})
	}
}

func TestAHomeThatIsCutOffFromASiblingStopsServing(t *testing.T) {
	r := newRig(t, 3)
	a, b, c := r.stores[0], r.stores[1], r.stores[2]
	r.Cut(a.Machine, b.Machine)
	r.await("both stop serving", 2*time.Second, func() bool { return !a.Serving() && !b.Serving() })
	for range 100 {
		if r.RunFor(storelink.TickEvery); a.Serving() || !c.Serving() || !strings.Contains(a.Problem(), b.cfg.Address) {
			t.Fatalf("the stores' problems are %q and %q", a.Problem(), c.Problem())
		}
	}
	if err := r.send(a.Process, r.bundle(0, 100)); err != nil || r.voter.downs > 0 {
		t.Errorf("keeping gave %v, and %d stores went", err, r.voter.downs)
	}
	r.Heal()
	r.awaitServing()
}

func TestAnUnlistedStoreOnlyAnswersReads(t *testing.T) {
	r := newRig(t, 2)
	v, s, home, b := r.voter, r.stores[0], r.stores[1], r.bundle(0, 100)
	if err := r.send(s.Process, b); err != nil {
		t.Fatal(err)
	}
	open := r.relay(1, s.Process)
	v.trust.Set(identitytest.Changed(r.keys.Cluster, func(c *wire.Cluster) { c.Members[self].Stores = c.Members[self].Stores[1:] }))
	r.RunFor(lateEnough)
	later := r.relay(1, s.Process)
	r.RunFor(storelink.TickEvery)
	if !open.closed || !later.closed || s.Serving() || r.condition(s).State != wire.StoreCondition_UNLISTED {
		t.Fatalf("it is %v, and has closed its relays: %v, %v", r.condition(s).State, open.closed, later.closed)
	}
	if held := r.file(firstChapter, tableOf(b)); slices.Contains(held, true) || !slices.Equal(v.damaged, []payloads.Chapter{{}}) {
		t.Errorf("the stores hold %v, and the voter was told to ask again about %v", held, v.damaged)
	}
	part, event := eventOf(b)
	part.Chapter = firstChapter
	if got := r.read(home.Bulk(), home.Loop, part); !bytes.Equal(got[0], event) {
		t.Error("its bundle cannot be read")
	}
}

func TestAStoreThatHasJustBeenListedClaimsNoLinks(t *testing.T) {
	r := newRig(t, 2)
	s := r.stores[0]
	r.voter.trust.Set(identitytest.Changed(r.keys.Cluster, func(c *wire.Cluster) { c.Members[self].Stores = c.Members[self].Stores[1:] }))
	r.RunFor(time.Minute)
	r.voter.trust.Set(identitytest.Changed(r.voter.trust.Cluster(), func(c *wire.Cluster) { c.Members[self].Stores = r.keys.Cluster.Member(self).Stores }))
	r.await("it is listed", time.Second, func() bool { return r.condition(s).State == wire.StoreCondition_SERVING })
	if c := r.condition(s); !c.Linking || len(c.Unreached) == 0 {
		t.Errorf("it is at once %v", c)
	}
	r.await("it is new no longer", 11*time.Second, func() bool { return !r.condition(s).Linking })
}

func TestARevocationReachesTheStores(t *testing.T) {
	r := newRig(t, 1)
	s := r.stores[0]
	relay := r.relay(1, s.Process)
	revoked, err := r.keys.Cluster.Revoking(func(m wire.MemberID) [][]byte {
		if m != 1 {
			return nil
		}
		return [][]byte{relay.credential.Peer.Serial[:]}
	})
	if err != nil {
		t.Fatal(err)
	}
	r.voter.trust.Set(revoked)
	r.await("the store knows of it", time.Second, func() bool { return s.trust.Cluster().Revoked(relay.credential.Peer) })

	// A voter that replays its log starts from an older configuration.
	r.voter.Kill()
	r.startVoter(r.voter.Machine)
	r.awaitServing()
	if !s.trust.Cluster().Revoked(relay.credential.Peer) {
		t.Error("the store went back")
	}
}

func TestAStoreStopsAtRulesThatItLacks(t *testing.T) {
	r := newRig(t, 1)
	s := r.stores[0]
	var stopped error
	s.trust.NewestRules, s.cfg.Fatal = identity.SecondRules, func(err error) { stopped = err }
	r.voter.trust.Set(identitytest.Changed(r.keys.Cluster, func(*wire.Cluster) {}))
	r.await("it stops", time.Second, func() bool { return errors.Is(stopped, identity.ErrOutdated) })
}

func TestOneMembersRelaysCannotMakeAStoreFloodItsVoter(t *testing.T) {
	r := newRig(t, 1)
	s, began := r.stores[0], r.Now()
	for range 4 * channel.Stream.Conns {
		relay := r.relay(2, s.Process)
		r.RunFor(2 * time.Millisecond)
		relay.conn.Close()
	}
	if most := channel.Stream.Conns + int(32*r.Now().Sub(began).Seconds()); len(r.voter.relays) > most {
		t.Errorf("the voter got %d connections, and should get at most %d", len(r.voter.relays), most)
	}
	if err := r.send(s.Process, r.bundle(0, 100)); err != nil {
		t.Error(err)
	}
}

func TestAStoreChecksNoMoreSignaturesThanAMembersBudget(t *testing.T) {
	r := newRig(t, 1)
	const budget = 100
	r.voter.trust.Set(identitytest.Changed(r.keys.Cluster, func(c *wire.Cluster) { c.Settings.BatchesPerSecond = budget }))
	r.RunFor(time.Second)
	passed := 0
	r.voter.answer = func(payloads.ID, *batch.Bundle) { passed++ }
	relay, b := r.relay(2, r.stores[0].Process), r.bundle(0, 1)
	for range 2000 {
		relay.conn.Send(nil, b.Bytes)
		r.RunFor(time.Millisecond)
	}
	const readAhead = 256 // frames
	if checks := passed * pass.ChargedChecks(b); checks < budget || checks > 4*budget+2*readAhead {
		t.Errorf("it checked %d signatures in 2 s, with a budget of %d a second", checks, budget)
	}
}

func TestDamageAtAStoreReachesItsVoter(t *testing.T) {
	r := newRig(t, 1)
	s, b := r.stores[0], r.bundle(0, 100<<10)
	if err := r.send(s.Process, b); err != nil {
		t.Fatal(err)
	}
	r.file(firstChapter, tableOf(b))
	names, err := s.Disk.List()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		s.Machine.Disk.FlipBit(name, 50<<10)
	}
	if _, m := r.manifest(payloads.Name{Ref: b.Ref, Chapter: firstChapter}); m != nil {
		t.Fatal("a damaged bundle's manifest came")
	}
	r.await("the voter hears of it", time.Second, func() bool { return len(r.voter.damaged) > 0 })
	if held := r.file(firstChapter, nil); r.voter.damaged[0].Height != firstChapter.Height || slices.Contains(held, true) {
		t.Errorf("it heard of %v, and the store holds %v", r.voter.damaged, held)
	}
}

func TestAStoreWithAWrongAddressIsNamedAndTurnedAway(t *testing.T) {
	r := newRig(t, 2)
	first, second := r.stores[0], r.stores[1]
	second.Kill()
	misplaced := r.startStore(r.Machine("elsewhere:7400"), second.cfg.Address)
	twin := r.startStore(r.Machine("twin:7400"), first.cfg.Address)
	r.RunFor(3 * time.Second)
	r.await("both say why", 5*time.Second, func() bool {
		return strings.Contains(misplaced.Problem(), "cannot reach") && strings.Contains(twin.Problem(), "another process answers at that address")
	})
	if c := r.condition(second); !strings.Contains(c.Problem, second.cfg.Address) || !first.Serving() || r.voter.downs != 1 {
		t.Errorf("the voter says %v, and lost %d stores", c, r.voter.downs)
	}
}

func TestALargeReadIsSplit(t *testing.T) {
	r := newRig(t, 2)
	s, home, b := r.stores[0], r.stores[1], r.bundle(0, 900<<10)
	if err := r.send(s.Process, b); err != nil {
		t.Fatal(err)
	}
	large, event := eventOf(b)
	small, wild := large, large
	small.Length, wild.Length = 1, 1<<31
	parts := slices.Concat(slices.Repeat([]payloads.Part{large}, 100), slices.Repeat([]payloads.Part{small}, 3*storelink.MaxReadParts), []payloads.Part{wild})
	for i, got := range r.read(home.Bulk(), home.Loop, parts...) {
		if parts[i] == wild && got != nil || parts[i] != wild && !bytes.Equal(got, event[:parts[i].Length]) {
			t.Fatalf("part %d came as %d bytes", i, len(got))
		}
	}
}

// A hostile broker has every relay's bundles, and its relay can bring them to a store first.
func TestCopiesOfAMembersBundlesCannotHoldItsRelays(t *testing.T) {
	r := newRig(t, 1)
	s := r.stores[0]
	honest, copier := r.relay(1, s.Process), r.relay(2, s.Process)
	for number := range uint64(20) {
		b := r.bundle(number, 512<<10)
		r.voter.answer = func(payloads.ID, *batch.Bundle) {} // as when the copier's member is in debt
		copier.conn.Send(nil, b.Bytes)
		r.RunFor(20 * time.Millisecond)
		r.voter.answer = nil
		honest.conn.Send(nil, b.Bytes)
		r.await(fmt.Sprint("bundle ", number, " is kept"), time.Second, func() bool { return s.disk.Has(b.Ref) })
	}
}

func TestAStoreChargesForWhatItsVoterNeverReads(t *testing.T) {
	const size, allowed = 900 << 10, 64<<20 + 2*16<<20 // in two seconds
	for name, tc := range map[string]struct {
		body   func(*batch.Bundle) []byte
		each   int // frames on one connection
		charge int
	}{
		"abandoned bundles": {func(b *batch.Bundle) []byte { return b.Bytes }, 4, size},
		"forgeries":         {func(b *batch.Bundle) []byte { return b.Bytes[:200] }, 1, batch.MaxBundleBytes},
		"empty frames":      {func(*batch.Bundle) []byte { return nil }, 100, 32 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			s, body := r.stores[0], tc.body(r.bundle(0, size))
			r.voter.answer = func(payloads.ID, *batch.Bundle) {}
			r.voter.ignoresErrors = true
			for range 50 {
				relay := r.relay(2, s.Process)
				for range tc.each {
					relay.conn.Send(nil, body)
				}
				r.RunFor(38 * time.Millisecond)
				relay.conn.Close()
			}
			if spent := r.voter.frames * tc.charge; spent < allowed/2 || spent > allowed*5/4 {
				t.Errorf("it passed %d frames of %d, which cost %d MiB", r.voter.frames, 50*tc.each, spent>>20)
			}
			r.voter.answer = nil
			if err := r.send(s.Process, r.bundle(1, 100)); err != nil {
				t.Errorf("another member's bundle met %v", err)
			}
		})
	}
}

func TestStoresKeepNothingNewWhileTheVotersOwnDiskIsLow(t *testing.T) {
	r := newRig(t, 1)
	s, b := r.stores[0], r.bundle(0, 100)
	resize := func(bytes int64) {
		r.voter.Machine.Disk.SetCapacity(bytes)
		if err := r.voter.own.Tend(); err != nil {
			t.Fatal(err)
		}
		r.RunFor(2 * storelink.TickEvery)
	}
	if err := disk.WriteFile(r.voter.Disk, "index", make([]byte, 12<<20)); err != nil {
		t.Fatal(err)
	}
	resize(16 << 20)
	if err := r.send(s.Process, b); !errors.Is(err, datadir.ErrFull) || s.disk.Has(b.Ref) {
		t.Fatalf("keeping gave %v, and the store has %v", err, s.disk.Loose())
	}
	if err := r.mend(r.bundle(1, 100)); err != nil {
		t.Errorf("mending, which adds nothing to the index, gave %v", err)
	}
	resize(1 << 40)
	if err := r.send(s.Process, b); err != nil {
		t.Errorf("with room, keeping gave %v", err)
	}
}

func TestAStoreThatWouldStopEveryHomeIsSetAside(t *testing.T) {
	for _, stores := range []int{2, 4} {
		r := newRig(t, stores)
		alone, rest := r.stores[0], r.stores[1:]
		for _, s := range rest {
			r.Cut(alone.Machine, s.Machine)
		}
		r.RunFor(3 * time.Second)
		if stores == 2 && alone.Serving() { // either will do
			alone, rest = rest[0], r.stores[:1]
		}
		for range 100 {
			if r.RunFor(storelink.TickEvery); alone.Serving() || slices.ContainsFunc(rest, func(s *testStore) bool { return !s.Serving() }) {
				t.Fatalf("of %d stores, one says %q, and another %q", stores, alone.Problem(), rest[0].Problem())
			}
		}
		relay, b := r.relay(1, alone.Process), r.bundle(0, 100)
		if err := r.keep(r.id(alone), b); err != nil || slices.Contains(r.file(firstChapter, tableOf(b)), true) {
			t.Errorf("keeping gave %v, or its history still counts", err)
		}
		if c := r.condition(alone); c.State != wire.StoreCondition_UNREACHABLE || c.Problem == "" || !relay.closed || len(r.voter.Conditions()) != stores {
			t.Errorf("the voter says %v, and the store closed its relay: %v", r.voter.Conditions(), relay.closed)
		}
		r.Heal()
		if r.awaitServing(); r.voter.downs > 0 || len(r.voter.damaged) != 2 {
			t.Errorf("%d stores went, and history was counted %d times", r.voter.downs, len(r.voter.damaged))
		}
	}
}
