package health

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxOwnProblems is more than an honest server lists.
const maxOwnProblems = 8

var ownKinds = map[wire.Problem_Kind]string{wire.Problem_UNREADY: ProblemUnready, wire.Problem_HUNG: ProblemHung, wire.Problem_DISK: ProblemDisk}

// KindOf names a kind in a server's own list. None is the cluster's, so a liar can raise no such alarm.
func KindOf(kind wire.Problem_Kind) string { return cmp.Or(ownKinds[kind], ProblemUnready) }

// VetProblems cuts a server's own list short, and makes its texts printable.
func VetProblems(own []*wire.Problem) []*wire.Problem {
	own = own[:min(len(own), maxOwnProblems)]
	for _, p := range own {
		p.Text = Printable(p.Text)
	}
	return own
}

// hung returns a server's word that its disk hangs, or nil.
func hung(own []*wire.Problem) *wire.Problem {
	if i := slices.IndexFunc(own, func(p *wire.Problem) bool { return p.Kind == wire.Problem_HUNG }); i >= 0 {
		return own[i]
	}
	return nil
}

// warnOfOwn adds what a broker lists of itself, unless fault has said it.
func (s *Report) warnOfOwn(b *Broker) {
	for _, p := range b.Problems {
		if p != hung(b.Problems) && (p.Kind != wire.Problem_UNREADY || b.votes()) {
			s.complain(KindOf(p.Kind), b.Member, "%s", p.Text)
		}
	}
}
