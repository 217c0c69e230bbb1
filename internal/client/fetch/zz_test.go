package fetch
import ("fmt";"sort";"strings";"time";"github.com/tallyway/tallylog/internal/host/measure")
var zz struct{ sent, handled int; link [7]int; prev map[string]int }
func (g *unevenGroup) trace() {
	if try("w") && g.blocks%12 == 0 && g.blocks > 250 {
		c := g.consumers[0]
		least := func(c *consumer) (m uint64) { m = 1e9; for _, n := range c.next { m = min(m, n) }; return }
		for _, o := range g.consumers { if least(o) < least(c) { c = o } }
		s := fmt.Sprintf("  %.1f w%d wait %v", float64(g.blocks)/25, c.cfg.Worker, c.longestWait(g.world.Now()).Round(ms))
		for _, x := range c.sources { s += fmt.Sprintf(" %d/%d", x.delay()/ms, x.promise()/ms) }
		for _, k := range c.cursors {
			s += fmt.Sprintf(" | c%d v%d e%d", k.committed, k.vouching, k.end())
			for _, t := range k.tracks { s += fmt.Sprintf(" %d:%d", t.source.id, t.Known()) }
		}
		fmt.Println(s)
	}
	if !try("v") || g.blocks%25 != 0 { return }
	s := fmt.Sprintf("%2d han %.2f cp %.2f beh %4.1f %v ", g.blocks/25, float64(len(g.waits)-zz.handled)/25/float64(g.lanes), float64(g.sent-zz.sent)/float64(len(g.waits)-zz.handled), g.behind().Seconds(), g.loads())
	for i, b := range g.brokers { l := b.process.Machine.Link; s += fmt.Sprint(min(9, 10*(l.Sent-zz.link[i])/l.BytesPerSecond)); zz.link[i] = l.Sent }
	cur := map[string]int{}
	var st [6]int
	now := g.world.Now()
	for _, c := range g.consumers {
		for i, b := range []bool{now.Before(c.choice.catchingUpUntil), c.conditions.Filling(now), c.conditions.LinkFull(now), c.conditions.Narrow(now), c.conditions.Saturated(now), c.racing()} { if b { st[i]++ } }
		for c, k := range c.loop.Measures().Snapshot().Changes {
			if c.Action == measure.AddedSource { cur["+"+c.Reason] += int(k) } else if c.Action == measure.DroppedSource { cur["-"+c.Reason] += int(k) }
		}
	}
	var ch []string
	for k, v := range cur { if v > zz.prev[k] { ch = append(ch, fmt.Sprintf("%.13s:%d", k, v-zz.prev[k])) } }
	sort.Strings(ch)
	fmt.Println(s, st, strings.Join(ch, " "))
	zz.sent, zz.handled, zz.prev = g.sent, len(g.waits), cur
	_ = time.Second
}
