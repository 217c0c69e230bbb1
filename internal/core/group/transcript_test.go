package group

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// It saves editing transcripts by hand (gain not measured), and is off since it accepts any output. Turn
// it on after an intended change, and read the difference. See journal/decisions/switches.md.
var update = flag.Bool("update", false, "rewrite the indented lines of the transcripts")

// TestTranscripts plays each file of testdata. A line that is not indented is a comment or
// a block of requests, and the indented lines below it are what that block must give:
//
//	lanes N                      the size of the topic; comes first
//	join NAME                    a worker of the next member
//	append N                     events in every lane
//	commit NAME LANE@EPOCH=OFFSET...   with vouchers; a final ! releases the lane
//	leave NAME LANE@EPOCH=OFFSET...    the same, from a worker that is leaving
//	silence NAME BROKER...
//	wait DURATION
//	describe
func TestTranscripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatalf("no transcripts: %v", err)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			want, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			got := play(t, string(want))
			if *update {
				if err := os.WriteFile(file, []byte(got), 0o644); err != nil {
					t.Fatal(err)
				}
			} else if got != string(want) {
				t.Errorf("the transcript differs. It is now:\n%s", got)
			}
		})
	}
}

type player struct {
	*fixture
	out     strings.Builder
	clients []*client
	names   []string
	seen    Workers
}

func play(t *testing.T, script string) string {
	var p player
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		p.out.WriteString(line)
		switch words := strings.Fields(line); {
		case len(words) == 0 || words[0] == "#":
		case words[0] == "lanes":
			p.fixture = newFixture(t, int(number(t, words[1])))
		default:
			p.records = nil
			p.do(words[0], words[1:])
			p.block()
			p.report()
		}
	}
	return p.out.String()
}

func number(tb testing.TB, word string) uint64 {
	n, err := strconv.ParseUint(word, 10, 32)
	if err != nil {
		tb.Fatal(err)
	}
	return n
}

func (p *player) say(format string, args ...any) { fmt.Fprintf(&p.out, "    "+format+"\n", args...) }

func (p *player) name(worker uint64) string {
	if worker == 0 {
		return "nobody"
	}
	return p.names[worker-1]
}

func (p *player) client(name string) *client {
	for i, n := range p.names {
		if n == name {
			return p.clients[i]
		}
	}
	p.tb.Fatalf("%s has not joined", name)
	return nil
}

func (p *player) do(verb string, args []string) {
	switch verb {
	case "join":
		p.clients, p.names = append(p.clients, p.join(wire.MemberID(len(p.names)))), append(p.names, args[0])
	case "append":
		for i := range p.ends {
			p.ends[i] += number(p.tb, args[0])
		}
	case "commit", "leave":
		p.doCommit(p.client(args[0]), args[1:], verb == "leave")
	case "silence":
		for _, broker := range args[1:] {
			p.silence(p.broker(wire.MemberID(number(p.tb, broker))), p.env.Time, p.client(args[0]).id)
		}
	case "wait":
		d, err := time.ParseDuration(args[0])
		if err != nil {
			p.tb.Fatal(err)
		}
		p.wait(d)
	case "describe":
		for i, l := range p.describe().Lanes {
			p.say("lane %d: %s, epoch %d, committed %d of %d, lag %v", i, p.name(l.Owner), l.Epoch, l.Committed, l.End, time.Duration(l.Lag))
		}
	default:
		p.tb.Fatalf("unknown command %q", verb)
	}
}

func (p *player) doCommit(c *client, args []string, leaving bool) {
	var lanes []*wire.LaneCommit
	for _, arg := range args {
		l := &wire.LaneCommit{Release: strings.HasSuffix(arg, "!")}
		if _, err := fmt.Sscanf(arg, "%d@%d=%d", &l.Lane, &l.Epoch, &l.Offset); err != nil {
			p.tb.Fatal(err)
		}
		lanes = append(lanes, l)
	}
	commit := p.vouched(c, lanes...)
	commit.Leaving = leaving
	result, refusal := p.commit(c, commit)
	if refusal != nil {
		p.say("%v: %s", refusal.Code, refusal.Reason)
	}
	for i, verdict := range result.GetLanes() {
		p.say("lane %d: %v", lanes[i].Lane, verdict.Code)
	}
}

func word(cause wire.Cause) string {
	return strings.ToLower(strings.TrimPrefix(cause.String(), "CAUSE_"))
}

// report prints the new records, and the assignments that would be pushed.
func (p *player) report() {
	for _, r := range p.records {
		switch r.Kind {
		case wire.GroupRecord_MOVE:
			p.say("lane %d moves from %s to %s at %d (%s)", r.Lane, p.name(r.Previous), p.name(r.Worker), r.From, word(r.Cause))
		case wire.GroupRecord_REQUEST:
		default:
			p.say("lane %d credits %s with [%d, %d)", r.Lane, p.name(r.Worker), r.From, r.To)
		}
	}
	for _, c := range p.clients {
		id := wire.WorkerID(c.id)
		before, _ := p.seen.Get(id)
		if now, live := p.view.Get(id); now != before && live {
			held := []string{}
			for _, g := range now.Assignment.Grants {
				held = append(held, fmt.Sprintf("%d@%d", g.Lane, g.Epoch))
				if g.GiveUp != wire.Cause_CAUSE_NONE {
					held[len(held)-1] += "(give up: " + word(g.GiveUp) + ")"
				}
			}
			p.say("%s is told %v", p.name(c.id), held)
		} else if now != before {
			p.say("%s is told that its session ended (%s)", p.name(c.id), word(p.view.Ended(id).Ended))
		}
	}
	p.seen = p.view
}
