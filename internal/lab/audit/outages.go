package audit

import (
	"context"
	"time"

	"github.com/tallyway/tallylog"
)

// weatherOutages freezes f+1 honest voters for a long while, and then freezes and kills every voter and store. The workers are left alone.
func (r *run) weatherOutages(ctx context.Context) error {
	for _, o := range []struct {
		what     string
		nodes    []*node
		do, undo func(*node) error
		lasts    time.Duration
	}{
		{"frozen voters", r.honest[:faulty+1], (*node).freeze, (*node).thaw, longPause},
		{"frozen servers", r.all(broker, store), (*node).freeze, (*node).thaw, longestFault},
		{"dead servers", r.all(broker, store), (*node).kill, (*node).start, longestFault},
	} {
		weathered := Entry{Kind: Weathered, Height: r.height(ctx), Note: o.what}
		if err := each(o.nodes, o.do); err != nil {
			return err
		}
		began := now()
		pause(ctx, o.lasts)
		r.note(Entry{Kind: Outage, Began: began, Note: o.what})
		if err := inTurn(ctx, toEach(o.nodes, o.undo), r.awaitFlow, r.awaitWhole); err != nil {
			return err
		}
		pause(ctx, longestFault) // the stall age
		if err := r.awaitRest(ctx); err != nil {
			return err
		}
		weathered.Number = r.height(ctx)
		r.note(weathered)
	}
	return nil
}

// height is the greatest that an honest broker has decided.
func (r *run) height(ctx context.Context) (height uint64) {
	for _, b := range r.honestStatus(ctx) {
		height = max(height, b.Height)
	}
	return height
}

// outagesCostNoLane: no lane is taken from a live worker during or after an outage.
func (j *judge) outagesCostNoLane() {
	for _, w := range j.of[Weathered] {
		j.require(0 < w.Height && w.Height < w.Number, "the outage by %s lies between the heights %d and %d", w.Note, w.Height, w.Number)
		for _, m := range j.history.Moves {
			if w.Height < m.Height && m.Height <= w.Number {
				j.require(m.Cause == tallylog.CauseBalance, "an outage by %s cost worker %d lane %d, for %s", w.Note, m.Previous, m.Lane, m.Cause)
			}
		}
	}
}
