package worker

import "github.com/tallyway/tallylog/internal/core/group"

// A commit lists only so many rejections, and a handler can make them far faster than the timer
// commits. So a full commit's worth goes at once, and the lane's calls wait while two are pending.
// That bounds their memory, and the trips that a release takes.

// countEntry is for the rejection at an index, once all before it are counted.
func (l *Lane) countEntry(i int) {
	if i == 0 || l.rejections[i].Reason != l.rejections[i-1].Reason || !l.mayShareRejections() {
		l.entries++
	}
}

func (l *Lane) recountEntries() {
	l.entries = 0
	for i := range l.rejections {
		l.countEntry(i)
	}
}

func (l *Lane) fillsACommit() bool { return l.entries >= group.MaxRejections }

func (l *Lane) clogged() bool { return l.entries >= 2*group.MaxRejections }

func (l *Lane) unclog() {
	if !l.lost {
		l.session.holder.user.Wake(l)
	}
}
