package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// nobody is who runs the server in place of root, which PostgreSQL refuses.
const nobody = 65534

// postgres is a server of the test's own, which listens only on a socket in its folder.
type postgres struct {
	t        *testing.T
	bin, dir string
	server   *exec.Cmd
}

func startPostgres(t *testing.T) *postgres {
	bin, err := exec.CommandContext(t.Context(), "pg_config", "--bindir").Output()
	if err != nil {
		t.Fatalf("these tests need PostgreSQL, with pg_config on PATH: %v", err)
	}
	// The test's own folder is closed to other users, and too deep for a socket's name.
	p := &postgres{t: t, bin: strings.TrimSpace(string(bin)), dir: must(os.MkdirTemp("", "postgres-"))} //nolint:usetesting
	t.Cleanup(func() { _ = os.RemoveAll(p.dir) })
	if os.Geteuid() == 0 {
		check(t, os.Chown(p.dir, nobody, nobody))
	}
	if out, err := p.command("initdb", "--no-sync", "--auth=trust", "--username=test", "--encoding=UTF8", "--no-locale").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, out)
	}
	p.start()
	t.Cleanup(p.crash)
	return p
}

func (p *postgres) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(p.bin, name), append([]string{"-D", filepath.Join(p.dir, "data")}, args...)...)
	if cmd.Dir = p.dir; os.Geteuid() == 0 {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	return cmd
}

// start turns fsync off. Only the server crashes, so all that it wrote survives anyway, and it
// would sync thousands of files one by one before each recovery.
func (p *postgres) start() {
	p.server = p.command("postgres", "-k", p.dir, "-c", "listen_addresses=", "-c", "max_connections=400", "-c", "fsync=off")
	check(p.t, p.server.Start())
	db := must(pgxpool.New(p.t.Context(), p.url("postgres")))
	defer db.Close()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(pollPeriod) {
		if err := db.Ping(p.t.Context()); err == nil || time.Now().After(deadline) {
			check(p.t, err)
			return
		}
	}
}

// crash stops the server with no checkpoint, so that it recovers from its log.
func (p *postgres) crash() {
	_ = p.server.Process.Signal(syscall.SIGQUIT)
	_ = p.server.Wait()
}

func (p *postgres) url(database string) string {
	return fmt.Sprintf("host=%s user=test dbname=%s pool_max_conns=8", p.dir, database)
}

// create makes a database with the example's tables.
func (p *postgres) create(name string) *pgxpool.Pool {
	ctx := p.t.Context()
	admin := must(pgxpool.New(ctx, p.url("postgres")))
	defer admin.Close()
	must(admin.Exec(ctx, "CREATE DATABASE "+pgx.Identifier{name}.Sanitize()))
	db := must(open(ctx, p.url(name), endless))
	p.t.Cleanup(db.Close)
	check(p.t, createTables(ctx, db))
	return db
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
