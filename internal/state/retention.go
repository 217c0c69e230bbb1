package state

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/control"
	"github.com/tallyway/tallylog/internal/group"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/lane"
	"github.com/tallyway/tallylog/internal/wire"
)

const (
	// With few bytes, a checkpoint still falls after this many blocks, which bounds a
	// restart's replay, or after this long, which lets data age out.
	checkpointBlocks = 4096
	checkpointPeriod = time.Minute
	// Under steady load one falls each busyPeriod, so that a restart replays little,
	// but never for less than this share of the usual bytes, so that files stay few.
	busyPeriod, busyShare = time.Second, 4
	// Brokers hold the index since the latest checkpoint in memory, so one also falls at
	// this many events, with bundles and group records counted as several each.
	checkpointEntries = 1 << 20
	bundleEntries     = 32
	recordEntries     = 16
	// Vote logs hold whole blocks until a checkpoint, so those count too. An idle cluster
	// still makes blocks, so fewer bytes than this never cause one.
	minBlockBytes = 1 << 20
	// MaxBlockBytesPerCheckpoint always cause one, so that votes need a reserve of known size.
	MaxBlockBytesPerCheckpoint = 24 << 20
	// maxMarks bounds the checkpoints that the floor may later move to. Each holds every
	// lane's end, and history is dropped in steps of about 2/maxMarks of what is kept.
	maxMarks = 48
)

// retention decides which blocks are checkpoints and how much history is kept. Marks
// are immutable.
type retention struct {
	bytes         uint64 // of all bundles and requests ordered so far
	entries       uint64 // weight of the index since the latest checkpoint
	blockBytes    uint64 // of whole blocks since the latest checkpoint
	floor, latest *wire.RetentionMark
	marks         []*wire.RetentionMark // above the floor, oldest first
}

// count adds what a block gives brokers to keep.
func (r *retention) count(env group.Env, block *control.Block, out *Outcome) {
	for _, bundle := range out.Bundles {
		r.bytes += uint64(len(bundle.Bytes))
	}
	for _, request := range block.Requests {
		r.bytes += uint64(len(request.Signed.GetBody()))
	}
	if env.Cluster.Rules() != identity.FirstRules {
		r.blockBytes += uint64(len(block.Bytes))
	}
	for i := range out.Runs {
		r.entries += uint64(len(out.Runs[i].Entries))
	}
	r.entries += uint64(bundleEntries*len(out.Bundles) + recordEntries*len(out.Records))
}

// due reports whether the block in hand is a checkpoint.
func (r *retention) due(env group.Env, groups *group.Groups) bool {
	settings := env.Cluster.Config.GetSettings()
	period := min(max(settings.GetRetentionAge()/4, int64(time.Second)), int64(checkpointPeriod))
	if r.latest == nil {
		r.latest = &wire.RetentionMark{Time: retentionClock(env)}
	}
	bytes, age := r.bytes-r.latest.GetBytes(), retentionClock(env)-r.latest.GetTime()
	return bytes >= settings.GetCheckpointBytes() ||
		bytes > settings.GetCheckpointBytes()/busyShare && age >= int64(busyPeriod) ||
		r.blockBytes >= min(max(settings.GetCheckpointBytes(), minBlockBytes), MaxBlockBytesPerCheckpoint) ||
		r.entries >= checkpointEntries ||
		env.Height-r.latest.GetHeight() >= checkpointBlocks ||
		age >= period ||
		age >= int64(busyPeriod) && r.released(settings, groups)
}

// released reports whether history past the size is kept only for want of a checkpoint.
// A full cluster takes no bytes, so it would otherwise stay full for a whole period.
func (r *retention) released(settings *wire.Settings, groups *group.Groups) bool {
	return len(r.marks) > 0 && r.latest.GetBytes()-r.marks[0].GetBytes() >= settings.GetRetentionBytes() && committedPast(groups, r.marks[0])
}

// mark notes that the block in hand is a checkpoint.
func (r *retention) mark(env group.Env, lanes *LaneView) {
	mark := &wire.RetentionMark{Number: r.latest.GetNumber() + 1, Height: env.Height, Time: retentionClock(env), Bytes: r.bytes}
	for _, topic := range lanes.topics {
		mark.Topics = append(mark.Topics, &wire.TopicEnds{Ends: topic.ends()})
	}
	r.latest, r.marks, r.entries, r.blockBytes = withoutEnds(mark), append(r.marks, mark), 0, 0
	if len(r.marks) > maxMarks {
		r.thin()
	}
}

// thin drops the mark whose neighbours are closest, so that the rest stay evenly spread.
func (r *retention) thin() {
	gap := func(i int) uint64 {
		if i == 0 {
			return r.marks[1].GetNumber() - r.floor.GetNumber()
		}
		return r.marks[i+1].GetNumber() - r.marks[i-1].GetNumber()
	}
	closest := 0
	for i := range len(r.marks) - 1 {
		if gap(i) < gap(closest) {
			closest = i
		}
	}
	r.marks = slices.Delete(r.marks, closest, closest+1)
}

// raise moves the floor to the last mark that is past the age or the size, and that
// every group has committed past. It returns that mark, or nil if the floor stays.
func (r *retention) raise(env group.Env, groups *group.Groups) *wire.RetentionMark {
	var reached *wire.RetentionMark
	for mark := r.oldestExpired(env); mark != nil && committedPast(groups, mark); mark = r.oldestExpired(env) {
		reached, r.floor, r.marks = mark, withoutEnds(mark), slices.Delete(r.marks, 0, 1)
	}
	return reached
}

// oldestExpired returns the first mark if it is past the age or the size, and else nil.
func (r *retention) oldestExpired(env group.Env) *wire.RetentionMark {
	if len(r.marks) == 0 {
		return nil
	}
	mark, settings := r.marks[0], env.Cluster.Config.GetSettings()
	if retentionClock(env)-mark.GetTime() >= settings.GetRetentionAge() || r.bytes-mark.GetBytes() >= settings.GetRetentionBytes() {
		return mark
	}
	return nil
}

func committedPast(groups *group.Groups, mark *wire.RetentionMark) bool {
	for i, topic := range mark.GetTopics() {
		for number, end := range topic.GetEnds() {
			if committed, read := groups.Committed(lane.ID{Topic: topicID(i), Number: uint32(number)}); read && committed < end {
				return false
			}
		}
	}
	return true
}

func withoutEnds(mark *wire.RetentionMark) *wire.RetentionMark {
	return &wire.RetentionMark{Number: mark.GetNumber(), Height: mark.GetHeight(), Time: mark.GetTime(), Bytes: mark.GetBytes()}
}
