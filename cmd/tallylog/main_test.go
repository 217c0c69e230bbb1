package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	ossignal "os/signal"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/liar/liartest"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// patience bounds waits for what must happen. It is no measure of speed.
const patience = time.Minute

// raceOptions make a race fail its command, and save the second that each would sleep at exit.
const raceOptions = "atexit_sleep_ms=0 halt_on_error=1"

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"tallylog": main, "rejecter": rejecter, "forger": forger, "old-broker": oldBroker, "old-relay": oldRelay, "old-producer": oldProducer, "kafka-client": kafkaClient, "kafka-load": kafkaLoad})
}

// rejecter works in the settlement group until SIGTERM, and rejects each event that has
// a key, with its value as the reason.
func rejecter() {
	ctx, stop := ossignal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	c, err := tallylog.Dial(ctx, os.Getenv("TALLYLOG_PROFILE"))
	cobra.CheckErr(err)
	worker, err := c.NewWorker(tallylog.WorkerConfig{Group: devnet.Group, Name: "\x1b[2J"}, func(_ context.Context, b tallylog.Batch) error {
		for _, event := range b.Events {
			if event.Key != nil {
				return tallylog.Reject(event.Offset, string(event.Value))
			}
		}
		return nil
	})
	cobra.CheckErr(err)
	cobra.CheckErr(worker.Run(ctx))
}

// forger runs the broker whose settings it is given until SIGTERM, and forges what it delivers.
func forger() {
	ctx, stop := ossignal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	cobra.CheckErr(liartest.Run(ctx, os.Args[1], slog.Default(), "forge"))
}

// TestScripts runs the real command against real broker processes. Each script has
// free ports in $PORT0 to $PORT98, and the commands below.
func TestScripts(t *testing.T) { testscript.Run(t, scripts()) }

func scripts() testscript.Params {
	return testscript.Params{
		Dir: "testdata", Setup: setUp, RequireExplicitExec: true,
		Condition: condition,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"cluster": cluster, "old-cluster": oldCluster, "start": start, "signal": signal, "ends": ends, "durably": durably, "append-period": appendPeriod, "reads-agree": readsAgree,
			"exits": exits, "settles": settles, "eventually": eventually, "capture": capture, "install": install, "replace": replace, "start-previous": startPrevious,
		},
	}
}

// condition holds if the variable of its name is set.
func condition(name string) (bool, error) {
	switch name {
	case "previous-has-stores":
		rules, err := previousRules()
		return rules >= identity.ThirdRules, err
	case "previous-has-fifth-rules":
		rules, err := previousRules()
		return rules >= identity.FifthRules, err
	case "previous-has-sixth-rules":
		rules, err := previousRules()
		return rules >= identity.SixthRules, err
	case "previous-is-retired":
		rules, err := previousRules()
		return rules < identity.FourthRules, err
	}
	return os.Getenv(name) != "", nil
}

type processesKey struct{}

type processes map[string]*devnet.Process

func setUp(env *testscript.Env) error {
	first, ports, err := devnet.ClaimPorts()
	if err != nil {
		return err
	}
	env.Defer(func() { _ = ports.Close() })
	for i := range devnet.ClaimedPorts {
		env.Setenv(fmt.Sprint("PORT", i), strconv.Itoa(first+i))
	}
	env.Setenv("GORACE", raceOptions)
	env.Setenv(previousRelease, os.Getenv(previousRelease))
	env.Values[processesKey{}] = processes{}
	env.Values[modelsKey{}] = models{}
	return nil
}

// cluster [RULES]
//
// runs four brokers, broker-0 to broker-3, in the folder c. It has a topic of four
// lanes, and settings for one relay on $PORT9.
func cluster(ts *testscript.TestScript, _ bool, args []string) {
	port := number(ts, ts.Getenv("PORT0"))
	spec := devnet.Spec{Terms: devnet.DefaultTerms(4), Brokers: devnet.Loopback(port, 4), Relays: devnet.Loopback(port+9, 1)}
	if len(args) > 0 {
		spec.Rules = identity.Rules(number(ts, args[0]))
	}
	dir := lay(ts, spec)
	for m := range spec.Brokers {
		start(ts, false, []string{fmt.Sprint("broker-", m), "tallylog", "broker", "--config", dir.Broker(m), "--until-stdin-closes"})
	}
	eventually(ts, false, []string{`(?s)(voting.*){4}`, "tallylog", "status"})
}

// lay makes a cluster in the folder c, and has later commands use its profile.
func lay(ts *testscript.TestScript, spec devnet.Spec) devnet.Dir {
	dir := devnet.Dir(ts.MkAbs("c"))
	ts.Check(dir.Lay(spec))
	for m := range spec.Brokers {
		cfg, err := config.LoadBroker(dir.Broker(m))
		ts.Check(err)
		ts.Check(server.CreateData(cfg))
	}
	ts.Setenv("TALLYLOG_PROFILE", dir.Profile())
	return dir
}

func number(ts *testscript.TestScript, text string) int {
	n, err := strconv.Atoi(text)
	ts.Check(err)
	return n
}

// start NAME COMMAND...
//
// runs a command in the background, with its output in NAME.log.
func start(ts *testscript.TestScript, _ bool, args []string) {
	cmd := exec.Command(args[1], args[2:]...)
	cmd.Dir = ts.MkAbs(".")
	for _, name := range []string{"PATH", "GORACE", "GOCOVERDIR", "TALLYLOG_PROFILE"} {
		cmd.Env = append(cmd.Env, name+"="+ts.Getenv(name))
	}
	p, err := devnet.Start(cmd, filepath.Join(cmd.Dir, args[0]+".log"))
	ts.Check(err)
	ts.Value(processesKey{}).(processes)[args[0]] = p
	ts.Defer(func() { devnet.Stop(p) })
}

// signal TERM|KILL|STOP NAME...
func signal(ts *testscript.TestScript, _ bool, args []string) {
	signals := map[string]os.Signal{"TERM": syscall.SIGTERM, "KILL": syscall.SIGKILL, "STOP": syscall.SIGSTOP, "HUP": syscall.SIGHUP}
	for _, name := range args[1:] {
		p := ts.Value(processesKey{}).(processes)[name]
		ts.Check(p.Signal(signals[args[0]]))
		if args[0] == "STOP" { // its other threads run on until the one that takes the signal gets a core
			_, err := syscall.Wait4(p.PID(), nil, syscall.WUNTRACED, nil)
			ts.Check(err)
		}
	}
}

// ends CODE NAME...
//
// waits for background commands. The code of one that was killed is -1.
func ends(ts *testscript.TestScript, _ bool, args []string) {
	for _, name := range args[1:] {
		p := ts.Value(processesKey{}).(processes)[name]
		timer := time.AfterFunc(patience, func() { _ = p.Signal(syscall.SIGQUIT) })
		err := p.Wait()
		timer.Stop()
		ts.Logf("%.4000s", ts.ReadFile(name+".log"))
		wantCode(ts, args[0], err)
	}
}

// exits CODE COMMAND...
func exits(ts *testscript.TestScript, _ bool, args []string) {
	wantCode(ts, args[0], ts.Exec(args[1], args[2:]...))
}

func wantCode(ts *testscript.TestScript, want string, err error) {
	code := 0
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code, err = exit.ExitCode(), nil
	}
	if err != nil || strconv.Itoa(code) != want {
		ts.Fatalf("exit code %d (error %v), want %s", code, err, want)
	}
}

// [!] eventually PATTERN COMMAND...
//
// runs a command again and again, until it succeeds (or with !, fails) and its output matches.
func eventually(ts *testscript.TestScript, fails bool, args []string) {
	repeat(ts, args, func(err error) bool { return (err != nil) == fails })
}

// settles CODE PATTERN COMMAND...
//
// is eventually for a command that must end with the code every time. Only its reason
// may differ for a while, as when a busy machine makes a link late.
func settles(ts *testscript.TestScript, _ bool, args []string) {
	repeat(ts, args[1:], func(err error) bool {
		wantCode(ts, args[0], err)
		return true
	})
}

func repeat(ts *testscript.TestScript, args []string, endedWell func(error) bool) {
	pattern := regexp.MustCompile("(?m)" + args[0])
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		err := ts.Exec(args[1], args[2:]...)
		if endedWell(err) && pattern.MatchString(ts.ReadFile("stdout")+ts.ReadFile("stderr")) {
			return
		}
		if time.Now().After(deadline) {
			ts.Fatalf("%s never printed %s and ended as it should (last error: %v)", strings.Join(args[1:], " "), args[0], err)
		}
	}
}

// capture NAME PATTERN
//
// sets a variable to the pattern's first group in the last command's output.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("no match for %s", args[1])
	}
	ts.Setenv(args[0], match[1])
}
