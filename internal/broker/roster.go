package broker

import (
	"fmt"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// wholePeriod is how often a broker says that it has all history, while a change of voters waits for that.
	wholePeriod = 250 * time.Millisecond
	// maxTrail is how far a broker's execution may then be behind its decisions.
	maxTrail = 2 * time.Second
)

// followRoster takes a change of voters on, by saying when this broker has all that was ordered under earlier rosters.
func (b *Broker) followRoster(l loop.Loop) {
	var (
		alarm          *loop.Alarm
		roster, height uint64 // that it had decided at since
		since          time.Time
	)
	alarm = loop.NewAlarm(l, func() {
		if !b.cfg.Trust.Cluster().Roster().Changing() {
			return
		}
		alarm.Within(wholePeriod)
		if l.Now().Sub(since) < maxTrail {
			if b.executed.Load() < height {
				return
			}
			number := roster
			b.intake.Written(l, func() {
				if b.hasHistory() {
					b.order.SayWhole(number)
				}
			})
		}
		roster, height = b.order.Roster()
		since = l.Now()
	})
	look := func() { l.Post(func() { alarm.Within(0) }) }
	b.cfg.Trust.WatchRoster(look)
	look()
}

func (b *Broker) hasHistory() bool {
	return b.serving.Load() && !b.resigned.Load() && b.Status().MissingBlocks == 0 && !payloads.AllDown(b.cfg.Trust.Cluster(), b.cfg.Notary.Member, b.stores)
}

// stopOnceLeft takes the others' refusals. Until an honest one refuses it, an expelled broker may be the only honest one with the block that put it out.
func (b *Broker) stopOnceLeft(unwelcome error) {
	if strings.Contains(unwelcome.Error(), identity.ErrLeft.Error()) {
		b.fatal(fmt.Errorf("this broker's member %w", identity.ErrLeft))
	}
}
