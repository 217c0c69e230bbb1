package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/server"
)

// auditRig is an audit log on a disk that takes some time for each write.
type auditRig struct {
	*callerLogs
	delay func()
	lock  sync.Mutex
	disk  smallDisk
}

func newAuditRig(size int, delay func()) *auditRig {
	r := &auditRig{delay: delay, disk: smallDisk{size: size}}
	r.callerLogs = newCallerLogs(newLogQueue(r), newLogger(io.Discard, false), r.measure)
	return r
}

func (r *auditRig) measure() (size, free int64) {
	r.lock.Lock()
	defer r.lock.Unlock()
	return int64(len(r.disk.text)), int64(r.disk.size - len(r.disk.text))
}

func (r *auditRig) Write(line []byte) (int, error) {
	r.delay()
	r.lock.Lock()
	defer r.lock.Unlock()
	return r.disk.Write(line)
}

func (r *auditRig) replaceDisk(size int) {
	r.lock.Lock()
	defer r.lock.Unlock()
	r.disk = smallDisk{size: size}
}

func (r *auditRig) read(member, name, topic string, times int) {
	roles := identity.Reader
	if name == "admin" {
		roles = identity.Admin
	}
	for range times {
		r.note(server.Act{By: identity.Peer{Name: name, Roles: roles}, Member: member, What: "read", Subject: topic, Details: []any{"topic", topic}})
	}
}

// end closes the log, and counts the reads that have lines, and those that it tells of at all, by member, name and topic.
func (r *auditRig) end(t *testing.T) (lines, all map[string]int) {
	r.close()
	r.summaries.queue.close()
	<-r.summaries.queue.ended
	lines, all = map[string]int{}, map[string]int{}
	for text := range strings.Lines(string(r.disk.text)) {
		var line struct {
			Msg, Member, Name, Topic string
			Counts                   map[string]int
		}
		if err := json.Unmarshal([]byte(text), &line); err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		who := line.Member + " " + line.Name + " "
		if line.Msg == "read" {
			lines[who+"read "+line.Topic]++
			all[who+"read "+line.Topic]++
		}
		for act, count := range line.Counts {
			all[who+act] += count
		}
	}
	return lines, all
}

func TestACallerNeitherWaitsForTheAuditLogNorHidesAReadBehindAFlood(t *testing.T) {
	for _, disk := range []string{"slow", "stuck"} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			delay := func() { time.Sleep(time.Millisecond) }
			if disk == "stuck" {
				delay = func() { time.Sleep(time.Until(began.Add(time.Hour))) }
			}
			r := newAuditRig(math.MaxInt, delay)
			r.read("a", "app", "news", 3*maxQueuedLines)
			r.read("a", "app", "payments", 1)
			if waited := time.Since(began); waited > 0 {
				t.Errorf("it waited %v for a %s disk", waited, disk)
			}
			if _, all := r.end(t); !maps.Equal(all, map[string]int{"a app read news": 3 * maxQueuedLines, "a app read payments": 1}) {
				t.Errorf("a log on a %s disk tells of %v", disk, all)
			}
		})
	}
}

func TestACallerCannotFillTheAuditLogsDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, seconds, rate = 1 << 20, 3600, 10
		r := newAuditRig(size, func() {})
		for range seconds {
			r.read("a", "app", "news", rate)
			time.Sleep(time.Second)
		}
		if _, free := r.measure(); free < size/2-seconds*summaryRate {
			t.Errorf("it left %d bytes", free)
		}
		r.read("a", "admin", "payments", 1)
		r.read("b", "app", "payments", 1)
		if lines, all := r.end(t); all["a app read news"] != seconds*rate || lines["a admin read payments"] != 1 || lines["b app read payments"] != 1 {
			t.Errorf("the log has lines for %v, and tells of %v", lines, all)
		}
	})
}

func TestReadsWhileTheAuditLogsDiskIsFullAreToldOfOnceItHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newAuditRig(0, func() {})
		for i := range 2 * maxSummarised {
			r.read("a", fmt.Sprint(i), "payments", 1)
		}
		time.Sleep(time.Minute)
		r.replaceDisk(1 << 20)
		time.Sleep(2 * summaryEvery)
		if size, _ := r.measure(); size == 0 {
			t.Error("the summaries are still waiting")
		}
		r.read("a", "0", "news", 1)
		if lines, all := r.end(t); len(all) != maxSummarised+2 || all["a 0 read payments"] != 1 || all["a  read payments"] != maxSummarised || lines["a 0 read news"] != 1 {
			t.Errorf("the log has lines for %v, and tells of %v", lines, all)
		}
	})
}

func TestRotatingTheAuditLogGivesAMemberItsLinesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newAuditRig(10_000, func() {})
		r.read("a", "app", "news", 1000)
		time.Sleep(time.Minute)
		r.replaceDisk(10_000)
		time.Sleep(2 * summaryEvery)
		r.read("a", "app", "payments", 20)
		if lines, _ := r.end(t); lines["a app read payments"] != 20 {
			t.Errorf("the log has lines for %v", lines)
		}
	})
}
