package sim

import (
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// OneGroup holds when a version of a group has one content, the epochs of a name never fall,
// and no worker passes from a deleted group to the next of its name.
const OneGroup check.Promise = "one-group"

// descriptions are those of one name, each asked for after the last was answered.
type descriptions struct{ last *wire.GroupInfo }

func (d *descriptions) judge(r *run, info *wire.GroupInfo) {
	now := &wire.GroupInfo{Version: info.Version, Workers: info.Workers}
	for number, l := range info.Lanes {
		now.Lanes = append(now.Lanes, &wire.GroupLaneInfo{Owner: l.Owner, Epoch: l.Epoch, Moving: l.Moving})
		if before := d.last.GetLanes(); number < len(before) && l.Epoch < before[number].Epoch {
			r.violate(OneGroup, "the epoch of lane %d fell from %d to %d", number, before[number].Epoch, l.Epoch)
		}
	}
	if d.last != nil && (now.Version < d.last.Version || now.Version == d.last.Version && !proto.Equal(now, d.last)) {
		r.violate(OneGroup, "the description %v is followed by %v", d.last, now)
	}
	d.last = now
}
