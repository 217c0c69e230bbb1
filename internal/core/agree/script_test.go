package agree

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// It saves editing transcripts by hand (gain not measured), and is off since it accepts any output. Turn
// it on after an intended change, and read the difference. See journal/decisions/switches.md.
var update = flag.Bool("update", false, "rewrite the transcripts in testdata")

// TestTranscripts runs each scenario on four brokers. Indented lines are what the
// brokers store, and are checked. The commands, in which WHO is a list such as 023, are:
//
//	propose WHO BLOCK            if it is free to
//	complain WHO                 a timeout
//	flow WHO [KIND...]           deliver among them, perhaps only some kinds of message
//	lose                         drop all that is in flight
//	restart WHO                  from what is synced
//	resend WHO                   what may still matter
//	catch-up WHO                 with the decision of their height
//	forge WHO BLOCK              their leader lies: a new block, with the CHANGEs in flight
func TestTranscripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("no transcripts", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			want, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			got := newScript(t).run(string(want))
			if *update {
				if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
					t.Fatal(err)
				}
			} else if got != string(want) {
				t.Errorf("the transcript is now:\n%s", got)
			}
		})
	}
}

type script struct {
	*world
	labels map[proof.Hash]string
	events []string               // of the current command, in order
	actors map[string][]wire.Seat // of each event
}

func newScript(t *testing.T) *script {
	s := &script{world: newWorld(t, identitytest.New(4, 1).Cheap()), labels: map[proof.Hash]string{}}
	s.observe = func(n *node, out Output) {
		for _, lie := range out.Lies {
			s.note(n, fmt.Sprintf("holds proof that %d voted twice", lie.First.Voter()))
		}
		for _, r := range out.Records {
			s.note(n, s.describe(n, r))
		}
	}
	return s
}

func (s *script) note(n *node, event string) {
	if s.actors[event] == nil {
		s.events = append(s.events, event)
	}
	if !slices.Contains(s.actors[event], n.id) {
		s.actors[event] = append(s.actors[event], n.id)
	}
}

func (s *script) describe(n *node, r *Message) string {
	c := r.Claim()
	if r.Block != nil {
		s.labels[r.Block.Hash] = fmt.Sprint(r.Block.Content)
	}
	round, block := fmt.Sprintf("height %d term %d", c.Height, c.Term), s.labels[c.Block]
	switch {
	case c.Kind == Complaint:
		return fmt.Sprintf("skips term %d", c.Term)
	case r.Vote == nil:
		return fmt.Sprintf("%s DECIDES %s, which names term %d", round, block, r.Block.Term)
	case c.Kind == Change && c.NamesBlock():
		return fmt.Sprintf("%s CHANGE, locked on %s in term %d", round, block, c.LockTerm)
	case c.Kind == Change:
		return round + " CHANGE, no lock"
	case c.Kind == Write && n.core.leaderOf(c.Term) == n.id:
		return fmt.Sprintf("%s PROPOSE %s", round, block)
	}
	return fmt.Sprintf("%s %v %s", round, c.Kind, block)
}

func (s *script) run(text string) string {
	var out strings.Builder
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		out.WriteString(line)
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			s.events, s.actors = nil, map[string][]wire.Seat{}
			s.command(words[0], append(words[1:], "")[0], words[min(2, len(words)):])
			for _, event := range s.events {
				fmt.Fprintf(&out, "    %-9s %s\n", fmt.Sprint(slices.Sorted(slices.Values(s.actors[event]))), event)
			}
		}
	}
	return out.String()
}

func (s *script) command(verb, who string, args []string) {
	among := func(id wire.Seat) bool { return strings.Contains(who, fmt.Sprint(id)) }
	each := map[string]func(*node){
		"propose":  func(n *node) { s.propose(n, args[0]) },
		"forge":    func(n *node) { s.forge(n, args[0]) },
		"complain": s.complain, "restart": s.restart, "resend": s.resend, "catch-up": s.catchUp,
	}[verb]
	switch {
	case each != nil:
		for _, n := range s.nodes {
			if among(n.id) {
				each(n)
			}
		}
	case verb == "flow":
		s.flow(func(p packet) bool {
			return among(p.from) && among(p.to.id) && (len(args) == 0 || slices.Contains(args, p.message.Claim().Kind.String()))
		})
	case verb == "lose":
		s.flying = nil
	default:
		s.t.Fatalf("unknown command %q", verb)
	}
}

func (s *script) forge(victim *node, label string) {
	stage, leader := victim.core.Stage(), victim.core.Leader()
	s.liars = []wire.Seat{leader}
	changes := map[wire.Seat]*Vote{leader: s.sign(leader, Claim{Kind: Change, Height: stage.Height, Term: stage.Term})}
	for _, p := range s.flying {
		if p.message.Claim().Kind == Change && p.from != leader {
			changes[p.from] = p.message.Vote
		}
	}
	block := newBlock(stage.Height, stage.Term, label)
	write := s.sign(leader, Claim{Kind: Write, Height: stage.Height, Term: stage.Term, Block: block.Hash})
	s.deliver(victim, &Message{Vote: write, Block: block, Changes: slices.Collect(maps.Values(changes))})
}
