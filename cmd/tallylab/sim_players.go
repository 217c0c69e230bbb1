package main

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/sim"
)

// player has a process of its own play seeds. Sharing one heap made 32 cores a third slower.
type player struct {
	process *exec.Cmd // nil until it is needed
	seeds   io.WriteCloser
	results *gob.Decoder
}

func (p *player) start(ctx context.Context) error {
	self, err := os.Executable()
	p.process = exec.CommandContext(ctx, self, "sim", "--player")
	p.process.Env, p.process.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	in, inErr := p.process.StdinPipe()
	out, outErr := p.process.StdoutPipe()
	p.seeds, p.results = in, gob.NewDecoder(out)
	return errors.Join(err, inErr, outErr, p.process.Start())
}

func (p *player) play(ctx context.Context, seed uint64) (result sim.Result) {
	var err error
	if p.process == nil {
		err = p.start(ctx)
	}
	if err == nil {
		fmt.Fprintln(p.seeds, seed)
		err = p.results.Decode(&result)
	}
	if err != nil {
		ended := check.Violation{Promise: sim.StaysUp, Detail: fmt.Sprintf("its process gave no result: %v", errors.Join(err, p.stop()))}
		result = sim.Result{Seed: seed, Plan: sim.Plan(seed), Violations: []check.Violation{ended}}
	}
	return result
}

func (p *player) stop() error {
	process := p.process
	if p.process = nil; process == nil {
		return nil
	}
	return errors.Join(p.seeds.Close(), process.Wait())
}

// serveSeeds is the other end of a player.
func serveSeeds(seeds io.Reader, out io.Writer) error {
	for results := gob.NewEncoder(out); ; {
		var seed uint64
		if n, _ := fmt.Fscanln(seeds, &seed); n == 0 {
			return nil
		}
		if err := results.Encode(sim.Run(seed, nil)); err != nil {
			return err
		}
	}
}
