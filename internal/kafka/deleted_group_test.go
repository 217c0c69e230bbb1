package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func (r *rig) remakeGroup() {
	r.propose(tallylog.DeleteGroup(group))
	r.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: group, Topic: topic, Members: []string{"*"}}, nil))
}

func (r *rig) whileDown(f func()) {
	r.stop()
	f()
	r.start()
}

func (w *wire) joinAnew() int16 {
	return ask[*kmsg.JoinGroupResponse](w, joinRequest(group, "", topic, nil)).ErrorCode
}

func TestAConsumerIsNotLedIntoAGroupThatIsMadeAgain(t *testing.T) {
	for name, remake := range map[string]func(*rig){
		"beside its gateway":        (*rig).remakeGroup,
		"while its gateway is down": func(r *rig) { r.whileDown(r.remakeGroup) },
	} {
		madeup.Run(t, name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			c := r.join("c", group)
			remake(r)
			c.wire = r.dial("c")
			eventually(t, "it is no member", func() bool { return c.heartbeat() == kerr.UnknownMemberID.Code })
			for range 4 {
				wantCode(t, c.joinAnew(), kerr.InvalidGroupID)
				time.Sleep(30 * time.Second)
			}
			wantCode(t, r.dial("another").joinAnew(), nil)
			time.Sleep(31 * time.Second)
			wantCode(t, c.joinAnew(), nil)
		})
		madeup.Run(t, name+", under KIP-848", func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			c := newer{&classic{wire: r.dial("c"), group: group, id: "id"}}
			c.await(1)
			remake(r)
			c.wire = r.dial("c")
			eventually(t, "it is no member", func() bool { return c.beat() == kerr.UnknownMemberID.Code })
			c.generation, c.lanes = 0, nil
			eventually(t, "it is refused or served", func() bool { return c.beat() == kerr.InvalidGroupID.Code || len(c.lanes) > 0 })
			if len(c.lanes) > 0 {
				t.Error("it has a lane of the new group")
			}
		})
	}
}

func TestAConsumerDoesNotMakeItsDeletedGroupAgainAfterARestart(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly, makingGroups)
		c := r.join("c", group)
		r.whileDown(func() { r.propose(tallylog.DeleteGroup(group)) })
		c.wire = r.dial("c")
		wantCode(t, c.heartbeat(), kerr.UnknownMemberID)
		wantCode(t, c.joinAnew(), kerr.InvalidGroupID)
	})
}

// KafkaJS starts itself again if its gateway stays down.
func TestAConsumerThatDroppedItsMemberIDIsNotLedIntoAGroupThatWasMadeAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.join("c", group)
		r.whileDown(r.remakeGroup)
		if r.dial("c").joinAnew() == 0 {
			t.Error("it joined the new group")
		}
		for range 3 {
			time.Sleep(30 * time.Second)
			wantCode(t, r.dial("c").joinAnew(), kerr.InvalidGroupID)
		}
		wantCode(t, r.dial("another").joinAnew(), nil)
		time.Sleep(61 * time.Second)
		wantCode(t, r.dial("c").joinAnew(), nil)
		wantCode(t, r.beside().dial("c").joinAnew(), nil)
	})
}

// librdkafka reads its member id up to a zero byte, and the epoch comes next.
func TestAnEpochBeginsWithAZeroByteInEveryGroup(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		for _, name := range []string{"a", "b", "c", "d"} {
			r.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: name, Topic: topic, Members: []string{"*"}}, nil))
			c := newer{&classic{wire: r.dial(name), group: name, id: "id"}}
			if c.await(1); c.generation >= 1<<22 {
				t.Errorf("the epoch is %#x, which leaves too little room to count in", c.generation)
			}
		}
	})
}

func TestAConsumerThatDroppedItsMemberIDIsRefusedAfterANamesakeThatKeptItsOwn(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	c := r.join("kafkajs", group)
	r.whileDown(r.remakeGroup)
	c.wire = r.dial("kafkajs")
	wantCode(t, c.heartbeat(), kerr.UnknownMemberID)
	wantCode(t, c.joinAnew(), kerr.InvalidGroupID)
	wantCode(t, r.dialFromAnotherProcess("kafkajs").joinAnew(), kerr.InvalidGroupID)
}
