package sim

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// Plans with a private topic add these checks.
const (
	// KeptPrivate: no disk has a private event's contents, and only its readers open it.
	KeptPrivate check.Promise = "kept-private"
	// ReadersAgree: all the readers that an event is for get the same contents, or none gets any.
	ReadersAgree check.Promise = "readers-agree"
)

const (
	// One seed in secretsEvery has a private topic, and limited certificates.
	secretsEvery = 5

	secretsName               = "secrets"
	secretsTopic wire.TopicID = sandboxTopic + 1
	secretsText               = "for readers only"
)

// planSecrets draws nothing, so the other seeds are as they would be without it.
func (r *run) planSecrets() {
	p := &r.plan
	p.secrets = r.result.Seed%secretsEvery == 2 && p.topics == nil && p.flood == nil
}

// addSecretsTopic gives member 0 a topic that it always reads.
func (p *plan) addSecretsTopic(c *wire.Cluster) {
	if p.secrets {
		c.Topics = append(c.Topics, &wire.Topic{Id: uint32(secretsTopic), Name: secretsName, Lanes: 1, Writers: c.Groups[0].Members, Readers: []uint32{0, 1}})
	}
}

// secrets writes and reads a private topic, while its readers and their keys change.
type secrets struct {
	run     *run
	keys    [][]*ecdh.PrivateKey     // by member, all that it has drawn
	sent    []secret                 // an event's timestamp is its index
	end     uint64                   // past all that was acknowledged
	reached map[wire.MemberID]uint64 // by each reader's newest process
}

// secret is an event as it was written, and the members that must be able to open it.
type secret struct {
	plain   lane.Event
	readers []wire.MemberID
	// envelope is as it was first written. An honest producer makes another if the readers change meanwhile.
	envelope []byte
	// stale says that its writer knew of later readers or keys, under rules that refuse such an event.
	stale bool
}

func (r *run) addSecrets() {
	if !r.plan.secrets {
		return
	}
	members := r.keys.Cluster.Config.Groups[0].Members
	s := &secrets{run: r, keys: make([][]*ecdh.PrivateKey, r.keys.Cluster.Members()), reached: map[wire.MemberID]uint64{}}
	r.secrets = s
	for _, hostile := range []bool{false, true} {
		credential := r.limited(wire.MemberID(pick(r.rand, members)), identity.Producer, "topic:secret*")
		r.addClientAs(fmt.Sprint("secrets-writer-", len(r.clients)), credential, func(_ *node, c *client.Client) { s.write(c, hostile) })
	}
	// A member that runs its own broker gets every event, so all fetch as one that is always served.
	for _, m := range r.rand.Perm(len(members))[:3] {
		member := wire.MemberID(members[m])
		s.reached[member] = 0
		r.addClientAs(fmt.Sprint("secrets-reader-", m), r.limited(0, identity.Reader, "topic:"+secretsName), func(n *node, c *client.Client) { s.read(n, c, member) })
	}
	r.addTrespasser()
	r.addAdmins()
	s.govern()
	s.addKeyVandal()
	loop.Every(r.admins[0].Loop, observeEvery, func() {
		if !r.calm {
			s.searchDisks()
		}
	})
}

// govern first gives every member a reading key, and then changes readers and keys until the calm.
func (s *secrets) govern() {
	r := s.run
	if r.calm {
		return
	}
	r.After(between(r.rand, 100*time.Millisecond, 2*time.Second), s.govern)
	next := r.nextConfig()
	switch {
	case !identity.NamesReadingKeys(next):
		for m := range next.Members {
			s.drawKey(next, m)
		}
	case identity.RulesOf(next) >= identity.FifthRules && r.rand.IntN(2) == 0:
		s.publish()
		return
	case r.rand.IntN(2) == 0:
		s.drawKey(next, r.rand.IntN(len(next.Members)))
	default:
		others := some(r.rand, next.Groups[0].Members[1:], 0.6)
		next.Topics[secretsTopic-1].Readers = append([]uint32{0}, others[:min(len(others), len(next.Members)-2)]...)
	}
	// The first admin's open proposals are left to the faults.
	proposeAmong(r.admins[len(r.admins)-1], r.admins[:len(r.admins)-1], &wire.Propose{Next: next})
}

func (s *secrets) drawKey(next *wire.Cluster, m int) {
	next.Members[m].ReadingKey = s.newKey(wire.MemberID(m)).PublicKey().Bytes()
}

func (s *secrets) newKey(m wire.MemberID) *ecdh.PrivateKey {
	key, err := ecdh.X25519().NewPrivateKey(s.run.keys.Key(fmt.Sprint("reading-", m, "-", len(s.keys[m]))).Seed())
	if err != nil {
		panic(err)
	}
	s.keys[m] = append(s.keys[m], key)
	return key
}

// write sends until the calm, in one session after another.
func (s *secrets) write(c *client.Client, hostile bool) {
	r := s.run
	again := func() { c.Loop.After(retryPause, func() { s.write(c, hostile) }) }
	if r.calm {
		return
	}
	var tickets []producer.Ticket
	resolved := func(b *producer.Batch) {
		for ; len(tickets) > 0 && tickets[0].Batch == b; tickets = tickets[1:] {
			if _, offsets, err := tickets[0].Outcome(); err == nil {
				s.end = max(s.end, offsets[0]+1)
			}
		}
	}
	openProducer(producer.Config{Client: c, Resolved: resolved}, again, func(p *producer.Producer, _ int) {
		random := rand.NewChaCha8([32]byte(loop.Random(c.Loop, 32)))
		newWriter := func() *private.Writer {
			return &private.Writer{Member: c.Credential.Member, Session: p.Session(), Rand: random}
		}
		p.Writer.Rand = random
		writer, known := &p.Writer, []*identity.Cluster{}
		var ticker loop.Timer
		ticker = loop.Every(c.Loop, r.plan.rowGap/2, func() {
			if r.calm {
				ticker.Stop()
				return
			}
			cluster, how := c.Trust.Cluster(), honestly
			if known = append(known, cluster); hostile {
				writer, cluster, how = newWriter(), pick(r.rand, known), pick(r.rand, forgeries)
			}
			event, err := s.encrypt(writer, cluster, how)
			if errors.Is(err, private.ErrUnconfirmed) {
				c.Describe(requestDeadline, func(*wire.ClusterInfo, error) {})
			}
			if err != nil {
				return
			}
			s.sent[event.Timestamp].stale = how.name == honestly.name && superseded(cluster, c.Trust.Cluster())
			if ticket, full, err := p.Add(nil, []lane.Fields{event}); err != nil {
				ticker.Stop()
				again()
			} else if full == nil {
				tickets = append(tickets, ticket)
			}
		})
	})
}

// superseded reports whether a later configuration, which is known to be in force, refuses what is encrypted under c.
func superseded(c, later *identity.Cluster) bool {
	present := later.Readership(secretsTopic)
	return present != nil && !slices.EqualFunc(c.Readership(secretsTopic).GetKeys(), present.Keys, bytes.Equal)
}

// forgery is a way to encrypt. Any but the honest one makes an event that must open for nobody.
type forgery struct {
	name   string
	config func(*rand.Rand, *wire.Cluster)
	event  func(*rand.Rand, *lane.Fields)
}

var honestly = forgery{name: "sound"}

var forgeries = []forgery{
	honestly,
	{name: "spoilt-envelope", event: func(r *rand.Rand, f *lane.Fields) { f.Key[len(f.Key)-1-r.IntN(len(f.Key)-8)]++ }},
	{name: "spoilt-contents", event: func(r *rand.Rand, f *lane.Fields) { f.Value[r.IntN(len(f.Value))]++ }},
	{name: "coming-version", config: func(_ *rand.Rand, c *wire.Cluster) { c.Version++ }},
	{name: "wrong-key", config: func(r *rand.Rand, c *wire.Cluster) {
		m := pick(r, c.Topics[secretsTopic-1].Readers)
		c.Members[m].ReadingKey, c.Members[m].TopicKeys = c.Members[(int(m)+1)%len(c.Members)].ReadingKey, nil
	}},
	{name: "reader-left-out", config: func(_ *rand.Rand, c *wire.Cluster) {
		t := c.Topics[secretsTopic-1]
		t.Readers = t.Readers[:len(t.Readers)-1]
	}},
}

func (s *secrets) encrypt(w *private.Writer, c *identity.Cluster, how forgery) (lane.Fields, error) {
	r, readers := s.run, c.Readers(secretsTopic)
	if !c.Private(secretsTopic) {
		return lane.Fields{}, errors.New("the rules have no private topics yet")
	}
	if how.config != nil {
		config, confirmed := proto.CloneOf(c.Config), c.Readership(secretsTopic)
		how.config(r.rand, config)
		forged, err := r.keys.Cluster.Next(config)
		if err != nil {
			return lane.Fields{}, err
		}
		c = forged.WithBeacon(confirmed.GetBeacon())
	}
	text := fmt.Append(nil, secretsText, len(s.sent))
	plain := lane.Fields{Lane: lane.ID{Topic: secretsTopic}, Timestamp: int64(len(s.sent)), Key: text, Value: text, Headers: []lane.Header{{Name: string(text), Value: text}}}
	event, _, err := w.Encrypt(nil, c, plain)
	if err != nil {
		return lane.Fields{}, err
	}
	if how.event != nil {
		how.event(r.rand, &event)
	}
	if how.name != honestly.name {
		readers = nil
	}
	r.result.Fired["private event: "+how.name]++
	s.sent = append(s.sent, secret{plain: plain.Append(nil), readers: readers, envelope: slices.Clone(event.Key)})
	return event, nil
}

var errMustAsk = errors.New("the cluster must be asked")

// read opens all that is kept with a member's keys. It begins again at every restart.
func (s *secrets) read(n *node, c *client.Client, member wire.MemberID) {
	r, process := s.run, n.process
	reader := private.NewReader(member, nil, func() ([]*ecdh.PrivateKey, error) { return s.keys[member], nil })
	var fetcher *fetch.Fetcher
	var waiting []fetch.Event
	var next uint64
	// A zombie's events are judged too, but its place says nothing of its successor's.
	reach := func(offset uint64) {
		if process == n.process {
			s.reached[member] = offset
		}
	}
	reach(0)
	var open func(answer *wire.Readership)
	open = func(answer *wire.Readership) {
		for ; ; waiting, answer = waiting[1:], nil {
			if len(waiting) == 0 {
				first, events := fetcher.Take(0)
				if len(events) == 0 {
					return
				}
				next, waiting = first, events
			}
			e := waiting[0]
			plain, _, err := reader.OpenArrived(c.Trust.Cluster(), e.Event, e.Origin, e.Arrived, func(topic wire.TopicID, version uint64) (*wire.Readership, error) {
				if answer != nil {
					return answer, nil
				}
				c.Readership(topic, version, requestDeadline, func(answer *wire.Readership, _ error) { open(answer) })
				return nil, errMustAsk
			})
			if errors.Is(err, errMustAsk) {
				return
			}
			s.judge(member, next, e.Event, plain, err)
			next++
			reach(next)
		}
	}
	c.Submit(describeTopic(secretsTopic), requestDeadline, func(result *wire.Result, err error) {
		if err != nil {
			process.Kill()
			return
		}
		fetcher = fetch.New(fetch.Config{
			Client: c, Topic: secretsTopic, Copies: r.plan.copies,
			Ready: func(wire.Strand) {
				if len(waiting) == 0 {
					open(nil)
				}
			},
			Failed: func(_ wire.Strand, err error) {
				if process.Kill(); !errors.Is(err, client.ErrTrimmed) {
					r.violate(Progress, "%s failed: %v", n.Address, err)
				}
			},
		})
		start := result.GetTopic().GetStarts()[0]
		reach(start)
		fetcher.Open(0, 0, start)
	})
}

func (s *secrets) judge(member wire.MemberID, offset uint64, stored, got lane.Event, err error) {
	r, want := s.run, s.sent[stored.Timestamp()]
	reads := slices.Contains(want.readers, member)
	if envelope, _ := stored.KeyValue(); !bytes.Equal(envelope, want.envelope) {
		r.result.Fired["private event encrypted again"]++
		reads = member == 0 || !errors.Is(err, private.ErrForOthers) // member 0 always reads
	}
	switch {
	case want.stale && r.result.Fired["disaster"] == 0: // which may give up the change
		r.violate(ReadersAgree, "offset %d was appended for the former readers %v", offset, want.readers)
	case err != nil && !errors.Is(err, private.ErrUnreadable):
		r.violate(Progress, "member %d is held up at offset %d: %v", member, offset, err)
	case reads && !bytes.Equal(got, want.plain):
		r.violate(ReadersAgree, "member %d got %q, %v at offset %d, which is for %v", member, got, err, offset, want.readers)
	case !reads && err == nil && want.readers == nil:
		r.violate(ReadersAgree, "member %d opened offset %d, which was forged", member, offset)
	case !reads && err == nil:
		r.violate(KeptPrivate, "member %d opened offset %d, which is for %v", member, offset, want.readers)
	case reads:
		r.result.Fired["private event opened"]++
	}
}

func (s *secrets) searchDisks() {
	for _, server := range s.run.servers() {
		if name := server.Disk.Find([]byte(secretsText)); name != "" || server.Disk.NamelessHas([]byte(secretsText)) {
			s.run.violate(KeptPrivate, "%s has a private event's contents in %s", server.Address, cmp.Or(name, "its spool"))
		}
	}
}

func (s *secrets) allRead() bool { return slices.Min(slices.Collect(maps.Values(s.reached))) >= s.end }

// settle waits, if the plan has a private topic, until every reader has had all that was acknowledged.
func (s *secrets) settle() {
	if s == nil {
		return
	}
	if !s.run.runUntil(calmLimit, s.allRead) {
		s.run.violate(Progress, "the private topic has %d events, and its readers are at %v", s.end, s.reached)
	}
	s.searchDisks()
}
