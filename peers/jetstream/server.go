package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const host = "127.0.0.1"

// serverFlags is the command line of one NATS server. Client ports come first, and then route ports.
type serverFlags struct {
	dir         string
	index, port int
	origin      int64
	sync        bool
}

func (f serverFlags) name() string { return scenario.BrokerName(f.index) }

func (f serverFlags) args() []string {
	return []string{
		"server", "--dir", f.dir, fmt.Sprint("--index=", f.index), fmt.Sprint("--port=", f.port),
		fmt.Sprint("--origin=", f.origin), fmt.Sprint("--sync=", f.sync),
	}
}

func serverCommand() *cobra.Command {
	var f serverFlags
	cmd := &cobra.Command{Use: "server", Hidden: true, RunE: func(cmd *cobra.Command, _ []string) error {
		go record.NoteUsage(cmd.Context(), clock.New(time.Unix(0, f.origin)), f.dir, f.name(), record.OwnUsage)
		return f.serve()
	}}
	cmd.Flags().StringVar(&f.dir, "dir", "", "")
	cmd.Flags().IntVar(&f.index, "index", 0, "")
	cmd.Flags().IntVar(&f.port, "port", 0, "")
	cmd.Flags().Int64Var(&f.origin, "origin", 0, "")
	cmd.Flags().BoolVar(&f.sync, "sync", false, "")
	return cmd
}

// serve runs until the parent ends, or the server's own signal handler exits.
func (f serverFlags) serve() error {
	secure, err := mutualTLS(f.dir)
	if err != nil {
		return err
	}
	options := &server.Options{
		ServerName: f.name(), Host: host, Port: f.port + f.index, TLSConfig: secure, TLSVerify: true,
		JetStream: true, StoreDir: filepath.Join(f.dir, f.name()), SyncAlways: f.sync,
		Cluster: server.ClusterOpts{Name: "lab", Host: host, Port: f.port + replicas + f.index, TLSConfig: secure},
	}
	for _, route := range devnet.Loopback(f.port+replicas, replicas) {
		options.Routes = append(options.Routes, server.RoutesFromStr("nats://"+route.Address)...)
	}
	s, err := server.NewServer(options)
	if err != nil {
		return err
	}
	s.ConfigureLogger()
	s.Start()
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}
