package run

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/lab/wan"
	"github.com/tallyway/tallylog/internal/server"
)

// sitePoll is how often a process looks for the site that its host is late to name.
const sitePoll = 5 * time.Millisecond

func (h *Host) newNetwork() *wan.Network {
	n := &wan.Network{Now: h.clock.Now, Sites: h.Scenario.Sites(), Delay: h.Scenario.Delay, Servers: map[string]int{}}
	if h.RealSites {
		n.Delay = func(int, int) time.Duration { return 0 }
	}
	n.MaySilence = h.Scenario.Silences()
	for _, p := range h.Processes {
		if p.server() {
			n.Servers[p.Address] = h.memberOf(p)
		}
	}
	return n
}

// machine puts a server or a flood at its member's site, behind its link.
func (h *Host) machine(p Process) server.Machine {
	link := h.Scenario.LinkOf(p.Name())
	return server.Machine{Sockets: h.network.Machine(h.memberOf(p), wan.Mbit(link.MbitS, link.At.Duration))}
}

// sitePath is the file in which a host tells its processes what site a fault silences.
func (h *Host) sitePath(fault int) string {
	return filepath.Join(h.Out, fmt.Sprint("fault-", fault, ".site"))
}

// playSilence finds the site of one fault for this host's processes, which cut their own sockets off.
func (h *Host) playSilence(ctx context.Context, index int) error {
	fault, path := h.Scenario.Faults[index], h.sitePath(index)
	if _, err := os.Stat(path); err == nil && h.clock.Now() > 0 {
		return nil // it was found before this host was restarted
	}
	target := fault.Targets[0]
	if target == scenario.Leader {
		target = h.leaderAt(ctx, fault.At.Duration-leaderLookup)
	}
	site := h.Scenario.SiteAt(target)
	if err := errors.Join(os.WriteFile(path+".new", []byte(site), 0o644), os.Rename(path+".new", path)); err != nil {
		return err
	}
	watches := slices.ContainsFunc(h.Processes, func(p Process) bool { return p.Host == h.Name && p.Share.Watch })
	if site == "" || !watches || !h.clock.Until(ctx, fault.At.Duration) {
		return nil
	}
	name := scenario.SiteName(site)
	fmt.Fprintln(os.Stderr, "fault:", fault.Do, name)
	if err := (record.Note{At: h.clock.Now(), Server: name, Struck: &index}).Append(h.Out); err != nil || !h.clock.Until(ctx, h.Scenario.Ends(fault)) {
		return err
	}
	return record.Note{At: h.clock.Now(), Server: name, Undone: &index}.Append(h.Out)
}

// followSilences plays every silence on this process's sockets.
func (h *Host) followSilences(ctx context.Context) {
	for index, fault := range h.Scenario.Faults {
		if fault.Do == scenario.Silence && h.clock.Now() < h.Scenario.Ends(fault) {
			go h.followSilence(ctx, index, check.Span{From: fault.At.Duration, To: h.Scenario.Ends(fault)})
		}
	}
}

func (h *Host) followSilence(ctx context.Context, index int, span check.Span) {
	for at := span.From; h.clock.Until(ctx, at); at = h.clock.Now() + sitePoll {
		if site, err := os.ReadFile(h.sitePath(index)); err == nil {
			h.silences.add(h.network.Sites, string(site), span)
			defer h.network.Silence(string(site))()
			h.clock.Until(ctx, span.To)
			return
		}
	}
}

// silences has the times for which each member's site has fallen silent. It is asked about every event, so reading takes no lock.
type silences struct {
	adding   sync.Mutex
	byMember atomic.Pointer[[][]check.Span]
}

func (s *silences) of(member int) []check.Span {
	if all := s.byMember.Load(); all != nil {
		return (*all)[member]
	}
	return nil
}

func (s *silences) add(sites []string, silent string, span check.Span) {
	s.adding.Lock()
	defer s.adding.Unlock()
	all := make([][]check.Span, len(sites))
	for member, site := range sites {
		if all[member] = slices.Clone(s.of(member)); site == silent {
			all[member] = append(all[member], span)
		}
	}
	s.byMember.Store(&all)
}
