package broker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func (l *loaded) admitParticipants(count wire.MemberID) *identity.Chain {
	now := l.exportFile().Cluster()
	l.Carry(l.Keys.Admitting(now, count), []wire.MemberID{0, 1, 2, 3}[:now.Quorum()]...)
	l.RunFor(200 * time.Millisecond)
	return l.exportFile()
}

// produceAs makes a member's producer the one that appends.
func (l *loaded) produceAs(file *identity.Chain, member wire.MemberID) (err error) {
	core, _ := l.ClientWith(file, member, identity.Producer)
	done := false
	producer.Open(producer.Config{Client: core}, 5*time.Second, func(p *producer.Producer, refusal error) { l.producer, err, done = p, refusal, true })
	l.Await("the producer opens", 10*time.Second, func() bool { return done })
	return err
}

func TestParticipantsThatFloodWithRequestsDelayNobodyAndCostNoLeader(t *testing.T) {
	t.Parallel()
	const hostile = 40
	l := startLoaded(t, 4, keepAll())
	file, term, flooded := l.admitParticipants(hostile+1), l.status(0).Term, 0
	for m := range wire.MemberID(hostile) {
		core, _ := l.ClientWith(file, 4+m, identity.Clients)
		var again func(*wire.Result, error)
		again = func(result *wire.Result, _ error) {
			flooded += min(len(result.GetRequest()), 1)
			core.Submit(&wire.Request{Op: &wire.Request_ListProducers{ListProducers: &wire.ListProducers{}}}, time.Second, again)
		}
		for range 8 {
			again(nil, nil)
		}
	}
	l.RunFor(300 * time.Millisecond)
	for _, member := range []wire.MemberID{4 + hostile, 1} {
		core, _ := l.ClientWith(file, member, identity.Reader)
		for range 20 {
			if l.request(core, &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}, 100*time.Millisecond) == nil {
				t.Fatalf("a request of member %d took over 100 ms", member)
			}
			l.RunFor(50 * time.Millisecond)
		}
	}
	// Each counts as 32 requests.
	if most := hostile * 50 * (5 + int(l.Elapsed().Seconds())) / 32; flooded < 8*hostile || flooded > most || l.status(0).Term != term {
		t.Errorf("%d of at most %d requests were executed, and the term went from %d to %d", flooded, most, term, l.status(0).Term)
	}
	for opened := range 9 {
		if err := l.produceAs(file, 4+hostile); (err == nil) != (opened < 8) {
			t.Errorf("beside %d producers, another gives %v", opened, err)
		}
	}
}

func TestParticipantsOutlastANewVoterAnEmptyDiskAndARecovery(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	early := l.admitParticipants(1)
	l.admitParticipants(1200)
	// The link of a step has the whole configuration, field by field.
	l.Join(l.changeVoters(func(c *wire.Cluster) error { return identity.Admit(c, l.Keys.Member(1205)) }, 0, 1, 2))
	for l.exportFile().Cluster().Roster().Changing() && l.Elapsed() < time.Minute {
		l.RunFor(time.Second)
	}
	late := l.admitParticipants(1)
	l.appendMany(20, 2000)
	l.wipe(3)
	l.Await("all vote", 20*time.Second, l.AllVoting)
	l.appendMany(20, 2000)
	l.wipe(0, 2)
	l.apply(l.plan(4))
	l.expectRecovered(0, 2)
	for _, file := range []*identity.Chain{early, late} {
		if err := l.produceAs(file, file.Cluster().Members()-1); err != nil {
			t.Fatal(err)
		}
		l.appendMany(2, 2000)
	}
}

func TestACrowdThatStartsAtOnceIsServedAndHoldsUpNoLightRequest(t *testing.T) {
	t.Parallel()
	const starting = 150
	l := startLoaded(t, 4, keepAll())
	file, opened := l.admitParticipants(1000), 0
	light, _ := l.ClientWith(file, 1000, identity.Reader)
	for m := range wire.MemberID(starting) {
		core, _ := l.ClientWith(file, 4+m, identity.Producer)
		producer.Open(producer.Config{Client: core}, time.Minute, func(_ *producer.Producer, err error) {
			if opened++; err != nil {
				t.Error(err)
			}
		})
	}
	for began := l.Elapsed(); opened < starting; l.RunFor(50 * time.Millisecond) {
		if l.request(light, &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}, 200*time.Millisecond) == nil || l.Elapsed()-began > 3*time.Second {
			t.Fatalf("after %v, %d producers are open, or a light request waited", l.Elapsed()-began, opened)
		}
	}
}
