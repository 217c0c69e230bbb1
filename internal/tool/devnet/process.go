package devnet

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// stopPatience is how long a process has to stop in good order.
const stopPatience = 5 * time.Second

// Process is a running server.
type Process struct {
	cmd  *exec.Cmd
	done chan struct{}
	err  error
}

// Start runs cmd with its output appended to a log file. Its standard input is a pipe
// that closes when this process ends, however it ends, so that it can be Tied.
func Start(cmd *exec.Cmd, logPath string) (*Process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	cmd.Stdout, cmd.Stderr = log, log
	if _, err := cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{cmd: cmd, done: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.done)
	}()
	return p, nil
}

// PID is the process's id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Signal does nothing once the process has ended.
func (p *Process) Signal(s os.Signal) error {
	if err := p.cmd.Process.Signal(s); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// Wait returns how the process ended.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Stop asks the processes to end, even if they are paused, and kills those that do not.
func Stop(processes ...*Process) {
	var wg sync.WaitGroup
	for _, p := range processes {
		wg.Go(func() {
			_, _ = p.Signal(syscall.SIGTERM), p.Signal(syscall.SIGCONT)
			kill := time.AfterFunc(stopPatience, func() { _ = p.Signal(os.Kill) })
			defer kill.Stop()
			<-p.done
		})
	}
	wg.Wait()
}

// Tied is for a process that Start started. Its context ends when the parent does.
func Tied(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // any end of the input will do
		cancel()
	}()
	return ctx
}
