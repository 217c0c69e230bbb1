package run

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/lab/load"
)

// Placement says which machines do what. With fewer hosts than brokers, store hosts,
// relay hosts and one more, every kind of process is dealt over all of them.
type Placement struct {
	// Hosts are one for each broker, then StoreHosts for the stores, then RelayHosts for the
	// relays, then the rest for clients. Each flood takes one from the end, if there are enough.
	// If they are written as in "c0@A", each process goes to one of those at its member's site.
	Hosts                  []string
	StoreHosts, RelayHosts int
	// ProducerHosts of the clients' hosts run only producers, and the others only
	// workers. With zero, all run both.
	ProducerHosts int
	// WatchHost keeps the first clients' host for the time and the cluster's status, apart from the ProducerHosts.
	WatchHost bool
	// Processes is the number of load processes on each clients' host.
	Processes int
	// BasePort starts the range of ports: one for each server, and one for the time.
	BasePort int
}

// seat is a host, with its site if the placement gives sites.
type seat struct{ host, site string }

func (p *Plan) parseHosts(names []string) (hosts []seat, err error) {
	p.RealSites = strings.Contains(strings.Join(names, ""), "@")
	for _, name := range names {
		host, site, _ := strings.Cut(name, "@")
		if host == "" {
			return nil, errors.New("a plan needs named hosts")
		}
		if sites := p.Scenario.Sites(); p.RealSites && !slices.Contains(sites, site) {
			return nil, fmt.Errorf("the host %q needs one of the sites %v, as in %s@%s", name, sites, host, sites[0])
		}
		hosts = append(hosts, seat{host, site})
	}
	return hosts, nil
}

// siteFor is the site that a member's hosts must have.
func (p *Plan) siteFor(member int) string {
	if !p.RealSites {
		return ""
	}
	return p.Scenario.SiteOf(member)
}

// deal adds processes of one kind. The hosts at each one's site take turns.
func (p *Plan) deal(kind Kind, n int, hosts []seat) error {
	dealt := map[string]int{}
	for i := range n {
		process := Process{Kind: kind, Index: i}
		if stores := p.Scenario.Cluster.Stores; kind == Store {
			process.Index, process.Store = i/stores, i%stores
		}
		site := p.siteFor(p.memberOf(process))
		there := slices.DeleteFunc(slices.Clone(hosts), func(s seat) bool { return s.site != site })
		if kind == Store && len(hosts) == 0 {
			there = []seat{{host: p.Processes[process.Index].Host}} // its broker's
		}
		if len(there) == 0 {
			return fmt.Errorf("site %s has no host for %s", site, process.Name())
		}
		process.Host = there[dealt[site]%len(there)].host
		dealt[site]++
		p.Processes = append(p.Processes, process)
	}
	return nil
}

func (p *Plan) place(place Placement) error {
	c := p.Scenario.Cluster
	if len(place.Hosts) == 0 || place.Processes < 1 || min(place.StoreHosts, place.RelayHosts) < 0 {
		return errors.New("a plan needs named hosts, and at least one load process on each")
	}
	hosts, err := p.parseHosts(place.Hosts)
	if err != nil {
		return err
	}
	brokers, stores, relays, clients := hosts, hosts, hosts, hosts
	if servers := c.Brokers + place.StoreHosts + place.RelayHosts; len(hosts) > servers {
		brokers, stores = hosts[:c.Brokers], hosts[c.Brokers:][:place.StoreHosts]
		relays, clients = hosts[servers-place.RelayHosts:servers], hosts[servers:]
	}
	floods := clients
	if n := len(clients) - len(p.Scenario.Floods); n > 0 {
		clients, floods = clients[:n], clients[n:]
	}
	if len(relays) == 0 {
		relays = clients
	}
	watcher := clients[0].host
	if place.WatchHost {
		clients = clients[1:]
	}
	if place.ProducerHosts < 0 || place.ProducerHosts >= len(clients) {
		return fmt.Errorf("the producers' hosts must leave one of the %d clients' hosts for workers", len(clients))
	}
	if len(hosts) > 1 {
		p.Timekeeper = watcher
	}
	if err := p.deal(Broker, c.Brokers, brokers); err != nil {
		return err
	}
	if err := cmp.Or(p.deal(Store, c.Brokers*c.Stores, stores), p.deal(Relay, c.Relays, relays)); err != nil {
		return err
	}
	if c.Gateway {
		if len(clients) > 1 {
			return errors.New("a gateway listens on loopback, so its clients need one host")
		}
		p.Processes = append(p.Processes, Process{Kind: Gateway, Host: clients[0].host})
	}
	if err := p.placeLoads(place, clients); err != nil {
		return err
	}
	if place.WatchHost {
		p.Processes = append(p.Processes, Process{Kind: Load, Index: len(clients) * place.Processes, Host: watcher, Share: load.Share{Watch: true}})
	}
	return p.deal(Flood, len(p.Scenario.Floods), floods)
}

// placeLoads shares each site's producers and workers among the load processes there.
func (p *Plan) placeLoads(place Placement, clients []seat) error {
	loads, producing := len(clients)*place.Processes, place.ProducerHosts*place.Processes
	producers, workers := map[string]int{}, map[string]int{} // the processes that run them at each site
	shares := make([]load.Share, loads)
	for i := range shares {
		site := clients[i/place.Processes].site
		shares[i] = load.Share{Site: site, Watch: i == 0 && !place.WatchHost}
		if i < cmp.Or(producing, loads) {
			shares[i].Producers.Index = producers[site]
			producers[site]++
		}
		if i >= producing {
			shares[i].Workers.Index, shares[i].Reads = workers[site], load.Part{Index: i - producing, Of: loads - producing}
			workers[site]++
		}
	}
	for i, share := range shares {
		if i < cmp.Or(producing, loads) {
			share.Producers.Of = producers[share.Site]
		}
		if i >= producing {
			share.Workers.Of = workers[share.Site]
		}
		p.Processes = append(p.Processes, Process{Kind: Load, Index: i, Host: clients[i/place.Processes].host, Share: share})
	}
	for member := range p.Scenario.Cluster.Brokers {
		if site := p.siteFor(member); producers[site] == 0 || workers[site] == 0 {
			return fmt.Errorf("site %s needs a clients' host for its producers, and one for its workers", site)
		}
	}
	return nil
}
