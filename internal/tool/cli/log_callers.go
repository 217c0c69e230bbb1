package cli

import (
	"bytes"
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

const (
	summaryEvery = time.Second
	// summaryRate is the bytes a second of the summaries of an account that has had its share of the disk.
	summaryRate = 16
	// maxSummarised is how many of an account's certificates have a summary each. A member can issue any number.
	maxSummarised = 256
)

// callerLogs puts callers' acts in an audit log, and never waits for it. An account takes no more of the queue or the disk
// than it leaves. Past that its acts are counted, and summarised later, so a flood neither fills the disk nor hides a read.
type callerLogs struct {
	summaries     logSource
	log           *slog.Logger // the server's own
	quietly       rate.Sometimes
	room          func() (size, free int64)
	stop, stopped chan struct{}

	mu       sync.Mutex
	free     int64
	accounts map[auditAccount]*callerLog
}

// auditAccount keeps a member's admins apart, so that the thief of a client's key costs them no line.
type auditAccount struct {
	member string
	admins bool
}

type callerLog struct {
	logSource
	bytes       int64                          // in the file
	unlogged    map[auditedCert]map[string]int // counts of each kind of act
	nextSummary time.Time
}

// auditedCert is zero for all those past maxSummarised.
type auditedCert struct{ name, serial string }

func newCallerLogs(q *logQueue, log *slog.Logger, room func() (size, free int64)) *callerLogs {
	cs := &callerLogs{log: log, room: room, stop: make(chan struct{}), stopped: make(chan struct{}), accounts: map[auditAccount]*callerLog{}}
	cs.summaries.queue, cs.quietly.Interval = q, time.Minute
	_, cs.free = room()
	go func() {
		defer close(cs.stopped)
		for ticks := time.Tick(summaryEvery); ; {
			select {
			case <-ticks:
				cs.summarise(false)
			case <-cs.stop:
				cs.summarise(true)
				return
			}
		}
	}()
	return cs
}

func auditLine(member string, cert auditedCert, what string, details ...any) []byte {
	var line bytes.Buffer
	newLogger(&line, true).With("member", member, "name", cert.name, "serial", cert.serial).Info(what, details...)
	return line.Bytes()
}

func (cs *callerLogs) note(act server.Act) {
	account, cert := auditAccount{act.Member, act.By.Roles.Has(identity.Admin)}, auditedCert{act.By.Name, act.By.Serial.String()}
	line := auditLine(act.Member, cert, act.What, act.Details...)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.accounts[account]
	if c == nil {
		c = &callerLog{logSource: logSource{queue: cs.summaries.queue}, unlogged: map[auditedCert]map[string]int{}}
		cs.accounts[account] = c
	}
	if !cs.withinShare(c, line) {
		cs.quietly.Do(func() {
			cs.log.Error("the audit log's disk is short, so a member's acts are only counted: rotate the log", "member", act.Member)
		})
	} else if cs.write(c, &c.logSource, line) {
		return
	}
	if c.unlogged[cert] == nil && len(c.unlogged) >= maxSummarised {
		cert = auditedCert{}
	}
	if c.unlogged[cert] == nil {
		c.unlogged[cert] = map[string]int{}
	}
	c.unlogged[cert][strings.TrimSpace(act.What+" "+act.Subject)]++
}

func (cs *callerLogs) withinShare(c *callerLog, line []byte) bool {
	return c.bytes+2*int64(len(line)) <= cs.free
}

func (cs *callerLogs) write(c *callerLog, to *logSource, line []byte) bool {
	size := int64(len(line))
	if size > cs.free || !to.offer(line) {
		return false
	}
	c.bytes, cs.free = c.bytes+size, cs.free-size
	return true
}

func (cs *callerLogs) summarise(last bool) {
	size, free := cs.room() // which may hang with the disk
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.free = free
	for account, c := range cs.accounts {
		c.bytes = min(c.bytes, size) // the file may have been rotated
		if !last && time.Now().Before(c.nextSummary) {
			continue
		}
		c.nextSummary = time.Now()
		for cert, counts := range c.unlogged {
			line := auditLine(account.member, cert, "summary", "counts", counts)
			if !cs.write(c, &cs.summaries, line) {
				break
			}
			if delete(c.unlogged, cert); !cs.withinShare(c, line) {
				c.nextSummary = c.nextSummary.Add(time.Duration(len(line)) * time.Second / summaryRate)
			}
		}
	}
}

// close queues the last summaries, unless the disk hangs.
func (cs *callerLogs) close() {
	close(cs.stop)
	select {
	case <-cs.stopped:
	case <-time.After(lineio.OutputPatience):
	}
}
