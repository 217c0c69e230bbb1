package identity

// Rules numbers what makes a block valid, what executing it does, and the layout of a
// snapshot. The agreed configuration names the version in force, so that members can
// install a release on different days and still compute the same roots.
type Rules uint32

const (
	// FirstRules are those of a configuration that names none. They stay for as long as
	// a folder written under them must open.
	FirstRules Rules = 1
	// NewestRules are the highest that this build has. A new cluster starts with them.
	NewestRules Rules = 2
)

// Rules returns the version of the rules that this configuration puts in force.
func (c *Cluster) Rules() Rules { return max(Rules(c.Config.GetRules()), FirstRules) }
