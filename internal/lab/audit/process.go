package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// node is a place in the run, which one process after another fills.
type node struct {
	part
	command func(part string) *exec.Cmd
	process *devnet.Process
	// address is a broker's or a store's.
	address string
	// vacant is set for a store that is yet to be added, or has been drained. Changing it takes the admins' and the stores' turns.
	vacant bool
}

func (n *node) start() error {
	encoded, err := json.Marshal(n.part)
	if err != nil {
		return err
	}
	process, err := devnet.Start(n.command(string(encoded)), filepath.Join(n.Dir, n.name()+".log"))
	if err == nil {
		n.process = process
	}
	return err
}

// kill fails if the process had ended by itself, or by another's signal.
func (n *node) kill() error {
	process := n.process
	if process == nil {
		return nil
	}
	n.process = nil
	_ = process.Signal(os.Kill) // Wait tells
	return n.endedBy(process.Wait(), os.Kill)
}

func (n *node) endedBy(err error, signals ...os.Signal) error {
	var exit *exec.ExitError
	if errors.As(err, &exit) && (slices.Contains(signals, os.Signal(exit.Sys().(syscall.WaitStatus).Signal())) || n.misled() && exit.ExitCode() == 1) {
		return nil
	}
	return errors.Join(fmt.Errorf("%s ended by itself", n.name()), err)
}

func (n *node) misled() bool { return n.Role == broker && slices.Contains(n.Lies, fatalLie) }

// stop ends the process in good order, and fails if it crashed, then or before. One that is still starting dies of the signal.
func (n *node) stop() error {
	process := n.process
	if process == nil {
		return nil
	}
	n.process = nil
	devnet.Stop(process)
	if err := process.Wait(); err != nil {
		return n.endedBy(err, syscall.SIGTERM, os.Kill)
	}
	return nil
}

func each(nodes []*node, do func(*node) error) error {
	failures := make([]error, len(nodes))
	var doing sync.WaitGroup
	for i, n := range nodes {
		doing.Go(func() { failures[i] = do(n) })
	}
	doing.Wait()
	return errors.Join(failures...)
}

// step is one part of a run.
type step func(context.Context) error

func inTurn(ctx context.Context, steps ...step) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func toEach(nodes []*node, do func(*node) error) step {
	return func(context.Context) error { return each(nodes, do) }
}

// meanwhile calls each function again and again, until stop is called.
func meanwhile(ctx context.Context, looks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var looking sync.WaitGroup
	for _, look := range looks {
		looking.Go(func() {
			for pause(ctx, retryPause/2) {
				look(ctx)
			}
		})
	}
	return func() {
		cancel()
		looking.Wait()
	}
}
