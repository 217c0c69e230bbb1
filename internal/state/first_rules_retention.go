package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/group"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/wire"
)

// retentionClock is what marks are dated by.
func retentionClock(env group.Env) int64 {
	if env.Cluster.Rules() == identity.FirstRules {
		return env.Time
	}
	return env.Elapsed
}

// leaveFirstRules starts every mark's age again. A wrong clock may have dated the old ones.
func (r *retention) leaveFirstRules(env group.Env) {
	redate := func(mark *wire.RetentionMark) *wire.RetentionMark {
		if mark = proto.CloneOf(mark); mark != nil {
			mark.Time = env.Elapsed
		}
		return mark
	}
	r.floor, r.latest = redate(r.floor), redate(r.latest)
	for i, mark := range r.marks {
		r.marks[i] = redate(mark)
	}
}
