package relay

import (
	"testing"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestACrowdIsSpacedOnlyWhileItIsNew(t *testing.T) {
	world, keys := simhost.New(1), identitytest.New(4, 1).Cheap()
	trust := identity.NewTrust(keys.Cluster)
	r := &Relay{Config: Config{Client: client.New(client.Config{Trust: trust})}, host: &member{own: true}}
	r.loop = world.Machine("relay:1").Start(trust, keys.Credential(0, identity.Relay)).Loop
	const crowd = 3000
	for range crowd {
		r.host.producers = append(r.host.producers, &producerConn{application: &application{part: 1}, member: r.host, pace: r.spacing(crowd)})
	}
	for range 2 {
		world.RunFor(r.spacing(crowd))
		r.countNewcomers(r.host)
		for _, p := range r.host.producers {
			r.notice(p)
		}
	}
	r.countNewcomers(r.host)
	if second, joiner := r.paceOf(r.host.producers[0]), r.paceOf(&producerConn{application: &application{part: 1}, member: r.host}); second > 0 || joiner > 0 {
		t.Errorf("the pace is %v after a second batch, and %v for one that joins then", second, joiner)
	}
}
