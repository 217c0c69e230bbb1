package worker

import "github.com/tallyway/tallylog/internal/core/group"

// A commit lists only so many rejections, and a handler can make them far faster than the timer
// commits. So a full commit's worth goes at once, and the lane's calls wait while two are pending.
// That bounds their memory, and the trips that a release takes. All of a member's requests share
// one part of each block, so the lanes of a session are bounded together as well.
//
// A lane waits only while it has uncommitted rejections of its own. Their commit needs no
// further call and wakes the lane, so no lane depends on another's commit to go on.

const (
	maxLaneEntries    = 2 * group.MaxRejections
	maxSessionEntries = 4 * group.MaxRejections
)

// countEntry is for the rejection at an index, once all before it are counted.
func (l *Lane) countEntry(i int) {
	if i == 0 || l.rejections[i].Reason != l.rejections[i-1].Reason {
		l.addEntries(1)
	}
}

func (l *Lane) recountEntries() {
	l.addEntries(-l.entries)
	for i := range l.rejections {
		l.countEntry(i)
	}
}

func (l *Lane) addEntries(n int) {
	if l.entries += n; !l.lost {
		l.session.entries += n
	}
}

// pressing reports whether the lane's rejections are not to wait for the timer.
func (l *Lane) pressing() bool { return l.entries >= group.MaxRejections || l.crowded() }

func (l *Lane) crowded() bool { return l.entries > 0 && l.session.entries >= maxSessionEntries }

// clogged reports whether the lane's calls must wait. One that is wanted back has
// only the rest of a batch to handle, and its release waits for that.
func (l *Lane) clogged() bool {
	return l.entries >= maxLaneEntries || (l.crowded() || l.session.backedUp) && !l.Wanted()
}

func (l *Lane) unclog() {
	if !l.lost {
		l.session.holder.user.Wake(l)
	}
}
