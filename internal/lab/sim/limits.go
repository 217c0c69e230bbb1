package sim

import (
	"strings"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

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
	if !r.plan.secrets {
		return
	}
	credential := r.limited(0, identity.Producer|identity.Worker|identity.Reader, "group:"+sandbox, "topic:"+sandbox)
	r.addClientAs("trespasser", credential, func(_ *node, c *client.Client) {
		r.result.Fired["trespass"]++
		got := func(what string) { r.violate(WithinLimits, "a certificate for the sandbox could %s", what) }
		producer.Open(producer.Config{Client: c, Name: "outbox-0"}, requestDeadline, func(_ *producer.Producer, err error) {
			if err == nil {
				got("open a producer's name")
			}
		})
		var ticket producer.Ticket
		resolved := func(*producer.Batch) {
			if _, _, err := ticket.Outcome(); err == nil {
				got("append")
			}
		}
		producer.Open(producer.Config{Client: c, Resolved: resolved}, requestDeadline, func(p *producer.Producer, err error) {
			if err == nil {
				ticket, _, _ = p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: sandboxTopic}}, {Lane: lane.ID{Topic: identitytest.TopicID}}})
			}
		})
		observer := worker.Observer{Granted: func(*worker.Lane) { got("own a lane") }}
		worker.Run(worker.Config{Client: c, Group: identitytest.Group, Name: "trespasser", Observer: observer}, 1, func(worker.Call, func(error)) func(wire.Cause) { return nil })
		fetch.New(fetch.Config{Client: c, Topic: identitytest.TopicID, Ready: func(uint32) { got("read") }, Failed: func(uint32, error) {}}).Open(0, 0, 0)
	})
}
