package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const backupRounds = 4

func (r *run) backupDir() string { return filepath.Join(r.Dir, "backup") }

// takeBackup freshens the run's one backup, and returns when the try that succeeded began.
func (r *run) takeBackup(ctx context.Context) (began int64, _ error) {
	err := await(ctx, "a backup to be taken", func(context.Context) bool {
		began = now()
		return r.govern("backup", r.backupDir()) == nil
	})
	return began, err
}

// keepBackups freshens a backup again and again, and kills a run after each. It exports the topic after both.
func (r *run) keepBackups(ctx context.Context) error {
	for round := range backupRounds {
		began, err := r.takeBackup(ctx)
		if err != nil {
			return err
		}
		took := time.Duration(now() - began)
		note := func(what string) error {
			e, err := r.export(devnet.Topic, clusterDir(r.Dir).MemberProfile(0))
			e.Kind, e.Began, e.Note = BackedUp, began, what
			r.note(e)
			return err
		}
		if err := note("a backup"); err != nil {
			return err
		}
		pause(ctx, time.Second)
		killed := node{part: part{Dir: r.Dir, Role: admin, Args: []string{"backup", r.backupDir(), "--profile", clusterDir(r.Dir).Profile()}}, command: r.Command}
		if err := killed.start(); err != nil {
			return err
		}
		pause(ctx, took*time.Duration(round+1)/(backupRounds+1))
		_ = killed.kill() // it may have ended
		if err := note("a backup whose next run was killed"); err != nil {
			return err
		}
	}
	return nil
}

// export returns the events of the backup that a profile opens, with the number of those that it does not.
// The outcome is Done if the command exited with 0.
func (r *run) export(topic, profile string) (Entry, error) {
	e, args := Entry{Outcome: Done}, []string{"recover", "export", topic, r.backupDir(), "--cluster", clusterDir(r.Dir).Cluster(), "--profile", profile}
	printed, err := r.Command(part{Role: piped, Args: args}.encoded()).Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		e.Outcome, e.Complaint = Failed, string(exit.Stderr)
	} else if err != nil {
		return e, err
	}
	for text := range bytes.Lines(printed) {
		var line struct { // the audit's events are all text
			Event
			Member, Key, Value, Error string
			Timestamp                 time.Time
			Headers                   []struct{ Name, Value string }
		}
		if err := json.Unmarshal(text, &line); err != nil {
			return e, err
		}
		if line.Error != "" {
			e.Number++
			continue
		}
		var headers []tallylog.Header
		for _, h := range line.Headers {
			headers = append(headers, tallylog.Header{Name: h.Name, Value: []byte(h.Value)})
		}
		line.Sum = sum(line.Member, []byte(line.Key), []byte(line.Value), headers, line.Timestamp)
		e.Events = append(e.Events, line.Event)
	}
	return e, nil
}

// fromBackup loses every voter's and store's disk, and starts each voter on a copy of one tallylog backup.
func (r *run) fromBackup() wayBack {
	copyBackup := func(cfg *config.Broker) error {
		return errors.Join(removeData(cfg), os.CopyFS(cfg.Data, os.DirFS(r.backupDir())))
	}
	return wayBack{
		save: func(ctx context.Context) error {
			_, err := r.takeBackup(ctx)
			return err
		},
		lose: toEach(r.all(broker, store), (*node).kill),
		restore: toEach(r.all(broker, store), func(n *node) error {
			if n.Role == store {
				return errors.Join(n.withConfig(removeData), n.start())
			}
			return errors.Join(n.withConfig(copyBackup), n.start())
		}),
	}
}

// backupsAreWhole: a backup exports the start of every lane, with all that was acknowledged before it began, even after a killed run.
func (j *judge) backupsAreWhole() {
	for _, b := range j.of[BackedUp] {
		j.require(b.Outcome == Done, "the export of %s failed: %s", b.Note, b.Complaint)
		held, ends := map[position]uint64{}, map[int]uint64{}
		for _, e := range b.Events {
			j.require(e.Offset == ends[e.Lane] && j.log[e.position()] == e.Sum, "%s has another event at %v than the brokers, or a gap before it", b.Note, e.position())
			held[e.position()], ends[e.Lane] = e.Sum, e.Offset+1
		}
		j.allPlaced(held, b.Began, b.Note)
	}
}
