package main

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
)

// runningHeight is late enough for a validator to have left its first block sync.
const runningHeight = 20

// app is the application of one validator. CometBFT calls it one method at a time.
type app struct {
	abci.BaseApplication
	load      *load
	running   chan struct{}
	delivered []time.Duration // when each request was
	blocks    int             // those with requests
	err       error
}

func (a *app) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return &abci.ResponsePrepareProposal{Txs: a.load.block(len(a.delivered))}, nil
}

// ProcessProposal checks the signatures in parallel, since the vote waits for it.
func (a *app) ProcessProposal(_ context.Context, block *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	var checking sync.WaitGroup
	var forged atomic.Bool
	for _, request := range block.Txs {
		checking.Go(func() {
			if !a.load.signed(request) {
				forged.Store(true)
			}
		})
	}
	checking.Wait()
	if forged.Load() {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock is called once the block is synced. Every validator must deliver the load's own sequence.
func (a *app) FinalizeBlock(ctx context.Context, block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if block.Height == runningHeight {
		close(a.running)
	}
	now := a.load.now()
	for _, request := range block.Txs {
		if next := len(a.delivered); next >= len(a.load.requests) || !bytes.Equal(request, a.load.requests[next]) {
			a.err = fmt.Errorf("height %d has a request out of sequence", block.Height)
		}
		a.delivered = append(a.delivered, now)
	}
	if len(block.Txs) > 0 {
		a.blocks++
	}
	return a.BaseApplication.FinalizeBlock(ctx, block)
}
