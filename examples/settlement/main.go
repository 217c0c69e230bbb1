// Settlement moves payments from an outbox, through Tallylog, into books, and applies
// each exactly once however its processes are killed or frozen. README.md explains how.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

const (
	topic = "payments"
	group = "settlement"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func command() *cobra.Command {
	root := &cobra.Command{Use: "settlement", Short: "Settle payments exactly once", SilenceUsage: true}
	profile := root.PersistentFlags().String("profile", os.Getenv("TALLYLOG_PROFILE"), "the client's profile")

	// add makes a command whose first argument is a PostgreSQL connection string.
	add := func(use, short string, args int, p patience, run func(context.Context, *pgxpool.Pool, []string) error) {
		root.AddCommand(&cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(args), RunE: func(cmd *cobra.Command, args []string) error {
			db, err := open(cmd.Context(), args[0], p)
			if err != nil {
				return err
			}
			defer db.Close()
			return run(cmd.Context(), db, args[1:])
		}})
	}
	withClient := func(ctx context.Context, run func(context.Context, *tallylog.Client) error) error {
		client, err := tallylog.Dial(ctx, *profile)
		if err != nil {
			return err
		}
		defer func() { _ = client.Close() }()
		return run(ctx, client)
	}
	// connect is add for a command that uses the cluster.
	connect := func(use, short string, args int, p patience, run func(context.Context, *tallylog.Client, *pgxpool.Pool, []string) error) {
		add(use, short, args, p, func(ctx context.Context, db *pgxpool.Pool, args []string) error {
			return withClient(ctx, func(ctx context.Context, client *tallylog.Client) error { return run(ctx, client, db, args) })
		})
	}

	add("init DB", "Create the tables", 1, usualPatience, func(ctx context.Context, db *pgxpool.Pool, _ []string) error {
		return createTables(ctx, db)
	})
	add("pay DB PAYER PAYEE CENTS", "Put a payment in an outbox", 4, endless, func(ctx context.Context, db *pgxpool.Pool, args []string) error {
		cents, err := strconv.ParseInt(args[2], 10, 64)
		if err != nil {
			return fmt.Errorf("%q is not a whole number of cents", args[2])
		}
		return pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error { return pay(ctx, tx, payment{Payer: args[0], Payee: args[1], Cents: cents}) })
	})
	add("balances DB", "Print what the books say", 1, usualPatience, func(ctx context.Context, db *pgxpool.Pool, _ []string) error {
		return printBalances(ctx, db, os.Stdout)
	})
	connect("produce DB NAME", "Send an outbox's payments, as they come", 2, usualPatience, func(ctx context.Context, c *tallylog.Client, db *pgxpool.Pool, args []string) error {
		return produce(ctx, c, db, args[0])
	})
	connect("migrate DB NAME ids|positions", "Go on from a cursor that is a bare number, given what it counts", 3, endless, func(ctx context.Context, c *tallylog.Client, db *pgxpool.Pool, args []string) error {
		return migrate(ctx, c, db, args[0], args[1])
	})
	connect("work-shared DB", "Settle into the one database that all workers share", 1, usualPatience, func(ctx context.Context, c *tallylog.Client, db *pgxpool.Pool, _ []string) error {
		return workShared(ctx, c, db)
	})
	connect("work-separate DB", "Settle into a bank's own database, by the commit ledger", 1, usualPatience, func(ctx context.Context, c *tallylog.Client, db *pgxpool.Pool, _ []string) error {
		return workSeparate(ctx, c, db)
	})
	connect("work-orders DB", "Book orders and their cancellations, from two topics", 1, usualPatience, func(ctx context.Context, c *tallylog.Client, db *pgxpool.Pool, _ []string) error {
		return workOrders(ctx, c, db)
	})
	root.AddCommand(&cobra.Command{Use: "net", Short: "Net payments by account, into another topic", Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		return withClient(cmd.Context(), workNetting)
	}})
	return root
}
