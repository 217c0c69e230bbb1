package sim

import (
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/liar"
)

// The vandal has a topic and a group to itself, where nothing is promised.
const (
	sandbox                   = "sandbox"
	sandboxTopic wire.TopicID = 2
	sandboxLanes              = 2
)

func addSandbox(c *wire.Cluster) {
	all := c.Groups[0].Members
	c.Topics = append(c.Topics, &wire.Topic{Id: uint32(sandboxTopic), Name: sandbox, Lanes: sandboxLanes, Writers: all, Readers: all})
	c.Groups = append(c.Groups, &wire.Group{Name: sandbox, Topic: uint32(sandboxTopic), Members: all})
}

// addVandal adds a client with every role, which uses every channel and garbles what it sends.
func (r *run) addVandal() {
	r.addClient("vandal", identity.Clients, func(_ *node, c *client.Client) {
		c.Network, _ = liar.Wrap(liar.Config{
			Loop: c.Loop, Network: c.Network, Trust: c.Trust, Credential: c.Credential,
			Lies: []string{"garble"}, Tally: &r.lies, Active: func() bool { return true },
		})
		c.Lied = nil // true answers to garbled questions look false
		worker.Run(worker.Config{Client: c, Group: sandbox, Name: "vandal"}, 1, func(_ worker.Call, done func(error)) func(wire.Cause) {
			done(nil)
			return nil
		})
		v := &vandal{run: r, client: c, queries: query.NewClient(c)}
		producer.Open(producer.Config{Client: c, Name: "vandal"}, requestDeadline, func(p *producer.Producer, _ error) { v.producer = p })
		loop.Every(c.Loop, 100*time.Millisecond, v.act)
	})
}

type vandal struct {
	run      *run
	client   *client.Client
	queries  *query.Client
	producer *producer.Producer // nil until it is open
	height   uint64
}

func (v *vandal) act() {
	r, topic := v.run, uint32(sandboxTopic)
	if r.calm {
		return
	}
	if v.producer != nil {
		_, _, _ = v.producer.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: sandboxTopic, Number: r.rand.Uint32N(sandboxLanes)}}})
	}
	v.client.Submit(pick(r.rand, []*wire.Request{
		{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: topic}}},
		{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: r.nextConfig()}}},
		{Op: &wire.Request_Revoke{Revoke: &wire.Revoke{Serials: [][]byte{loop.Random(v.client.Loop, len(identity.Serial{}))}}}},
	}), time.Second, func(result *wire.Result, _ error) { v.height = max(v.height, result.GetHeight()) })

	records := &wire.RecordsQuery{Group: sandbox, Topic: topic, From: &wire.RecordsPlace{Height: 1, Skip: 1}}
	offsets := &wire.OffsetsQuery{Topic: topic, Time: r.Now().UnixNano(), Lanes: []*wire.LaneRange{{Lane: 1, From: 1, To: 9}}}
	for _, q := range []*wire.Query{
		{Question: &wire.Query_Records{Records: records}},
		{Question: &wire.Query_Offsets{Offsets: offsets}},
		{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: topic, Lane: 1, Offset: 1}}, Attest: true},
	} {
		q.Height = v.height
		v.queries.Ask(q, time.Second, func(*wire.Attested, error) {})
	}
}

// WithinLimits says that a limited certificate gets nothing that it does not name.
const WithinLimits check.Promise = "within-limits"

// limited returns a certificate that has these limits if the plan has any.
func (r *run) limited(member wire.MemberID, roles identity.Roles, units ...string) *identity.Credential {
	if !r.plan.secrets || roles&^(identity.Producer|identity.Worker|identity.Reader) != 0 {
		return r.keys.Credential(member, roles)
	}
	return r.keys.Limited(member, roles, identity.Limits(strings.Join(units, " ")))
}

// addTrespasser adds a client that is limited to the sandbox, and tries all that its member may do elsewhere.
func (r *run) addTrespasser() {
	credential := r.limited(0, identity.Producer|identity.Worker|identity.Reader, "group:"+sandbox, "topic:"+sandbox)
	r.addClientAs("trespasser", credential, func(_ *node, c *client.Client) {
		r.result.Fired["trespass"]++
		got := func(what string) { r.violate(WithinLimits, "a certificate for the sandbox could %s", what) }
		openProducer(producer.Config{Client: c, Name: "outbox-0"}, func() {}, func(*producer.Producer, int) { got("open a producer's name") })
		var ticket producer.Ticket
		resolved := func(*producer.Batch) {
			if _, _, err := ticket.Outcome(); err == nil {
				got("append")
			}
		}
		openProducer(producer.Config{Client: c, Resolved: resolved}, func() {}, func(p *producer.Producer, _ int) {
			ticket, _, _ = p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: sandboxTopic}}, {Lane: lane.ID{Topic: identitytest.TopicID}}})
		})
		observer := worker.Observer{Granted: func(*worker.Lane) { got("own a lane") }}
		worker.Run(worker.Config{Client: c, Group: identitytest.Group, Name: "trespasser", Observer: observer}, 1, func(worker.Call, func(error)) func(wire.Cause) { return nil })
		fetch.New(fetch.Config{Client: c, Topic: identitytest.TopicID, Ready: func(wire.Strand) { got("read") }, Failed: func(wire.Strand, error) {}}).Open(0, 0, 0)
	})
}
