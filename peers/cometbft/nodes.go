package main

import (
	"fmt"
	"math"
	"net"
	"path/filepath"
	"strconv"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
	"github.com/syndtr/goleveldb/leveldb/opt"
)

// startNodes returns the nodes that it started, even with an error.
func startNodes(dir string, s settings, apps []*app) (nodes []*node.Node, err error) {
	genesis := &types.GenesisDoc{ChainID: "peer", GenesisTime: time.Now(), ConsensusParams: types.DefaultConsensusParams()}
	genesis.ConsensusParams.Block.MaxBytes = types.MaxBlockSizeBytes
	keys := make([]ed25519.PrivKey, len(apps))
	for i := range keys {
		keys[i] = ed25519.GenPrivKey()
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: keys[i].PubKey(), Power: 1})
	}
	if err := genesis.ValidateAndComplete(); err != nil {
		return nil, err
	}
	// Each node dials those that started before it.
	var persistent string
	for i, key := range keys {
		address, err := freeAddress()
		if err != nil {
			return nodes, err
		}
		c := tuned(filepath.Join(dir, strconv.Itoa(i)), s)
		c.P2P.ListenAddress, c.P2P.PersistentPeers = "tcp://"+address, persistent
		config.EnsureRoot(c.RootDir)
		n, err := node.NewNode(c, privval.NewFilePV(key, c.PrivValidatorKeyFile(), c.PrivValidatorStateFile()), &p2p.NodeKey{PrivKey: key},
			proxy.NewLocalClientCreator(apps[i]), func() (*types.GenesisDoc, error) { return genesis, nil },
			openDatabase, node.DefaultMetricsProvider(c.Instrumentation), log.NewNopLogger())
		if err != nil {
			return nodes, err
		}
		if err := n.Start(); err != nil {
			return nodes, err
		}
		nodes = append(nodes, n)
		persistent += p2p.IDAddressString(p2p.PubKeyToID(key.PubKey()), address) + ","
	}
	return nodes, nil
}

func stopNodes(nodes []*node.Node) {
	for _, n := range nodes {
		_ = n.Stop() // it fails only for a node that is not running
	}
}

// tuned lifts the waits and limits that suit a public chain, and turns off all but ordering.
func tuned(root string, s settings) *config.Config {
	c := config.DefaultConfig().SetRoot(root)
	c.RPC.ListenAddress, c.TxIndex.Indexer, c.Mempool.Type = "", "null", config.MempoolTypeNop
	c.Storage.DiscardABCIResponses = true
	c.Consensus.TimeoutCommit, c.Consensus.SkipTimeoutCommit = 0, true
	c.Consensus.PeerGossipSleepDuration = s.gossipSleep
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.SendRate, c.P2P.RecvRate = math.MaxInt32, math.MaxInt32
	c.P2P.FlushThrottleTimeout, c.P2P.MaxPacketMsgPayloadSize = 100*time.Microsecond, 64<<10
	return c
}

// openDatabase spares the block store compression, and any wait for compaction.
func openDatabase(c *config.DBContext) (dbm.DB, error) {
	db, err := dbm.NewGoLevelDBWithOpts(c.ID, c.Config.DBDir(), &opt.Options{
		Compression: opt.NoCompression, WriteBuffer: 256 << 20, WriteL0SlowdownTrigger: 1000, WriteL0PauseTrigger: 1000,
	})
	return unclosed{db}, err
}

// unclosed stays open, since a stopped node's gossip may still read it, and panics if it cannot.
type unclosed struct{ dbm.DB }

func (unclosed) Close() error { return nil }

func freeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", fmt.Errorf("finding a free port: %w", err)
	}
	return listener.Addr().String(), listener.Close()
}
