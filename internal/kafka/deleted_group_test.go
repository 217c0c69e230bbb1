package kafka_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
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

func (w *wire) joinAnew() int16 { return w.joinAs(group) }

func (w *wire) joinAs(id string) int16 {
	return ask[*kmsg.JoinGroupResponse](w, joinRequest(id, "", topic, nil)).ErrorCode
}

// pinned returns the group.id that names the present group of a name, and no other.
func (r *rig) pinned(name string) string {
	return fmt.Sprint(name, "@", must(r.client.DescribeGroup(r.Context(), name))(r).ID)
}

func (r *rig) changeOwn(change tallylog.Change) {
	must(0, r.cluster.Client(0).Admin().ApplyOwn(r.Context(), change))(r)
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
			if workers := r.group().Workers; len(workers) > 0 || r.group().Lanes[0].Owner != 0 {
				t.Errorf("the new group has the workers %v", workers)
			}
			r.join("c", r.pinned(group))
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
		time.Sleep(61 * time.Second)
		wantCode(t, r.dial("c").joinAnew(), kerr.InvalidGroupID)
		wantCode(t, r.beside().dial("another").joinAnew(), kerr.InvalidGroupID)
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

func TestARefusalGivesTheGroupIDThatWorksUntilThatGroupIsDeletedToo(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var log logged
		r := newRig(t, tallytest.Config{Lanes: 1}, log.instead, func(r *rig) { r.roles = identity.Worker })
		r.fill(0, tallylog.Event{})
		r.remakeGroup()
		id, w := r.pinned(group), r.dial("c")
		if wantCode(t, w.joinAnew(), kerr.InvalidGroupID); !log.has("set group.id to " + id) {
			t.Errorf("the log lacks %s: %s", id, log.text.String())
		}
		c := r.join("c", id)
		c.one(0)
		wantCode(t, c.commit(1), nil)
		offsets := func(id string) int16 {
			return ask[*kmsg.OffsetFetchResponse](w, &kmsg.OffsetFetchRequest{Version: 7, Group: id}).ErrorCode
		}
		wantCode(t, offsets(id), nil)
		wantCode(t, offsets(group), nil) // as a tool asks

		r.remakeGroup()
		eventually(t, "it is no member", func() bool { return c.heartbeat() == kerr.UnknownMemberID.Code })
		wantCode(t, w.joinAs(id), kerr.InvalidGroupID)
		wantCode(t, offsets(id), kerr.InvalidGroupID)
	})
}

func TestANameThatHasStoodForAnotherKindOfGroupNeedsAnID(t *testing.T) {
	const short, own = "fraud", "bank-0/fraud"
	create := func(name string) tallylog.Change {
		config := tallylog.GroupConfig{Name: name, Topic: topic}
		if name == short {
			config.Members = []string{"*"}
		}
		return tallylog.CreateGroup(config, nil)
	}
	for name, test := range map[string]struct {
		steps   []string // each makes a group, or deletes it if it exists
		present string
		refused bool
	}{
		"an own group, made again":            {[]string{own, own, own}, own, true},
		"a voted group after an own":          {[]string{own, own, short}, short, true},
		"a voted group beside an own":         {[]string{own, short}, short, true},
		"a voted group in place of an own":    {[]string{own, short, own}, short, true},
		"an own group after a voted":          {[]string{short, own, short}, own, true},
		"a voted group that came first":       {[]string{short, own}, short, false},
		"an own group after one of its other": {[]string{"bank-0/other", "bank-0/other", own}, own, false},
	} {
		madeup.Run(t, name, func(t *testing.T) {
			r, exists := newRig(t, tallytest.Config{Lanes: 1}, quietly), map[string]bool{}
			r.whileDown(func() {
				for _, name := range test.steps {
					change := tallylog.DeleteGroup(name)
					if exists[name] = !exists[name]; exists[name] {
						change = create(name)
					}
					if name == short {
						r.propose(change)
					} else {
						r.changeOwn(change)
					}
				}
			})
			if !test.refused {
				r.join("c", short)
				return
			}
			wantCode(t, r.dial("c").joinAs(short), kerr.InvalidGroupID)
			r.join("c", r.pinned(test.present))
		})
	}
}
