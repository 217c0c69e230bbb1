package scenario

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// sitePrefix makes a site's name into a fault's target.
const sitePrefix = "site-"

// Network is where the members are. All of a member's servers and clients are at its site.
type Network struct {
	// Sites names each member's site. Without it, each is alone at a site that is named by its number.
	Sites []string `toml:"sites"`
	// RoundTrips has the times between pairs of sites, as in {A-B = "20ms"}.
	RoundTrips map[string]Duration `toml:"round_trips"`
	Links      []Link              `toml:"links"`
}

// Link caps what each of some servers sends, and what it takes in, from the time At on.
type Link struct {
	// Servers are named as in "store-3-0". A kind, as in "store", stands for all of that kind.
	Servers []string `toml:"servers"`
	MbitS   float64  `toml:"mbit_s"`
	At      Duration `toml:"at"`
}

func named(server string) func(string) bool {
	return func(name string) bool { return strings.HasPrefix(server+"-", name+"-") }
}

// LinkOf returns the first link that names a server, or else one of zero, which has no cap.
func (s *Scenario) LinkOf(server string) Link {
	for _, l := range s.Network.Links {
		if slices.ContainsFunc(l.Servers, named(server)) {
			return l
		}
	}
	return Link{}
}

// SiteOf names a member's site.
func (s *Scenario) SiteOf(member int) string {
	if len(s.Network.Sites) == 0 {
		return strconv.Itoa(member)
	}
	return s.Network.Sites[member]
}

// Sites has each member's site.
func (s *Scenario) Sites() (sites []string) {
	for member := range s.Cluster.Brokers {
		sites = append(sites, s.SiteOf(member))
	}
	return sites
}

// SiteName names a site as a fault's target.
func SiteName(site string) string { return sitePrefix + site }

// SiteAt returns the site that a target names, or that of the broker that it names. It is empty for any other.
func (s *Scenario) SiteAt(target string) string {
	for member, site := range s.Sites() {
		if target == SiteName(site) || target == BrokerName(member) {
			return site
		}
	}
	return ""
}

// Delay is the time that a byte takes from one member to another.
func (s *Scenario) Delay(from, to int) time.Duration {
	a, b := s.SiteOf(from), s.SiteOf(to)
	if a == b {
		return 0
	}
	trips := s.Network.RoundTrips
	return cmp.Or(trips[a+"-"+b].Duration/2, trips[b+"-"+a].Duration/2, s.Cluster.Delay.Duration)
}

// Silences reports whether some fault silences a site.
func (s *Scenario) Silences() bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do == Silence })
}

func (s *Scenario) validateNetwork(r *rules) {
	n, sites := s.Network, s.Sites()
	for _, site := range n.Sites {
		r.need(site != "" && !strings.ContainsAny(site, "-@,/"), "network.sites: %q must be a name without any of - @ , /", site)
	}
	for pair, trip := range n.RoundTrips {
		a, b, _ := strings.Cut(pair, "-")
		r.need(a != b && slices.Contains(sites, a) && slices.Contains(sites, b), "network.round_trips: %q must be two of the sites %v, as in A-B", pair, sites)
		_, twice := n.RoundTrips[b+"-"+a]
		r.need(trip.Duration > 0 && (!twice || a == b), "network.round_trips: give %s once, with a time above zero", pair)
	}
	for _, l := range n.Links {
		r.need(l.MbitS > 0 && len(l.Servers) > 0, "network.links: a link needs servers, and mbit_s above zero")
		for _, name := range l.Servers {
			r.need(slices.ContainsFunc(s.Servers(), func(server string) bool { return named(server)(name) }), "network.links: there is no server %q", name)
		}
	}
}
