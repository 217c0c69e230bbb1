package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tallyway/tallylog/internal/host/wait"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// node is a place in the run, which one process after another fills.
type node struct {
	part
	command func(part string) *exec.Cmd
	process *devnet.Process
	// address is a server's.
	address string
	// vacant is set for a store that is yet to be added, or has been drained. Changing it takes the admins' and the stores' turns.
	vacant bool
}

func (n *node) start() error {
	process, err := devnet.Start(n.command(n.encoded()), n.flag(".log"))
	if err == nil {
		n.process = process
	}
	return err
}

// kill fails if the process had ended by itself, or by another's signal.
func (n *node) kill() error {
	return n.end(func(p *devnet.Process) { _ = p.Signal(os.Kill) }, os.Kill) // Wait tells
}

// stop ends the process in good order, and fails if it crashed, then or before. One that is still starting dies of the signal.
func (n *node) stop() error {
	return n.end(func(p *devnet.Process) { devnet.Stop(p) }, nil, syscall.SIGTERM, os.Kill)
}

// end is given the signals that the process may die of, and nil if it may exit with 0.
func (n *node) end(how func(*devnet.Process), signals ...os.Signal) error {
	process := n.process
	if n.process = nil; process == nil {
		return nil
	}
	how(process)
	err := process.Wait()
	exit, failed := errors.AsType[*exec.ExitError](err)
	if err == nil && slices.Contains(signals, nil) ||
		failed && (slices.Contains(signals, os.Signal(exit.Sys().(syscall.WaitStatus).Signal())) || n.misled() && exit.ExitCode() == 1) {
		return nil
	}
	return errors.Join(fmt.Errorf("%s ended by itself", n.name()), err)
}

func (n *node) misled() bool { return n.Role == broker && slices.Contains(n.Lies, fatalLie) }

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

func steps(all ...step) step {
	return func(ctx context.Context) error { return inTurn(ctx, all...) }
}

func lasting(span time.Duration) step {
	return func(ctx context.Context) error { return wait.For(ctx, span) }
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
