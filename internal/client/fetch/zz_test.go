package fetch
import ("testing";"time";"fmt";"os";"strconv")
func TestZZ(t *testing.T) {
 seed,_ := strconv.Atoi(os.Getenv("SEED"))
 r := newRig(t, setup{seed: uint64(seed)})
 var waits []time.Duration
 for _, b := range r.brokers { b.startTakes = startTakes }
 r.committingWorkers(&waits)
 r.flow(time.Second, lanesUpTo(brokers)...)
 r.lagInSpells(0.3)
 hist := make([][]string,7)
 for i := range 1250 {
  r.append(1, 100, lanesUpTo(brokers)...)
  r.world.RunFor(16 * ms)
  for k, c := range r.consumers {
   l := fmt.Sprintf("%d w%d behind %d lag", i, k, len(r.truth[uint32(k)])-int(c.next[uint32(k)]))
   for _, b := range r.brokers { l += fmt.Sprint(" ", len(b.unpublished)) }
   sb := -1; if c.choice.standby != nil { sb = int(c.choice.standby.id) }
   l += fmt.Sprint(" sb ", sb, " frugal ", c.frugal(r.world.Now()), " v ", len(c.vouchers), " pat ", c.conditions.BriefPatience().Milliseconds())
   for _, tr := range c.cursors[0].tracks { l += fmt.Sprintf(" [%d p%d %d a%d]", tr.source.id, tr.progress, int(tr.Known())-int(c.cursors[0].end()), tr.source.Arrears.Milliseconds()) }
   hist[k] = append(hist[k], l)
   if c.delay > 120*ms { for _, l := range hist[k][max(0,len(hist[k])-22):] { fmt.Println(l) }; fmt.Println(c.delay); hist[k]=nil }
   c.delay = 0
  }
 }
}
