package intake

import ("github.com/tallyway/tallylog/internal/format/batch";"cmp";"os";"strconv";"time")

var Why = map[string]int{}

func (rs *relays) why(ref batch.Ref) string {
	w := "no-conn"
	for _, r := range rs.conns {
		if r.stream != ref.Stream { continue }
		switch {
		case r.mayBring(ref) && rs.stores.shuns(r.store): return "shunned"
		case r.mayBring(ref) && r.held(): return "held"
		case r.mayBring(ref): return "impatient"
		case !r.started: w = "unstarted"
		case ref.Number < r.skipBelow: w = "told-skip"
		case ref.Number < r.began: w = "before-conn"
		default: w = "passed"
		}
	}
	return w
}

var K = func() time.Duration { k, _ := strconv.Atoi(cmp.Or(os.Getenv("K"), "2")); return time.Duration(k) }()
var Probe = os.Getenv("NOPROBE") == ""
var Old, Shun = os.Getenv("NOOLD") == "", os.Getenv("NOSHUN") == ""
var Early = os.Getenv("EARLY") != ""
