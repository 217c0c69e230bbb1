package main

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	ossignal "os/signal"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// old-broker SETTINGS RULES
//
// runs a broker as a build with no later rules, which takes work under any.
func oldBroker() {
	ctx, stop := ossignal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	cfg, err := config.LoadBroker(os.Args[1])
	cobra.CheckErr(err)
	cobra.CheckErr(server.RunBroker(ctx, cfg, slog.Default(), asOldBuild))
}

// oldRelay does the same for a standalone relay.
func oldRelay() {
	cfg, err := config.LoadRelay(os.Args[1])
	cobra.CheckErr(err)
	cobra.CheckErr(server.RunRelay(context.Background(), cfg, slog.Default(), asOldBuild))
}

func asOldBuild(h *server.Host) {
	rules, err := strconv.Atoi(os.Args[2])
	cobra.CheckErr(err)
	h.Trust.OldestRules, h.Trust.NewestRules = identity.FirstRules, identity.Rules(rules)
}

// old-producer TOPIC VALUE
//
// appends one event under any rules.
func oldProducer() {
	ctx := context.Background()
	c, err := tallylog.Dial(ctx, os.Getenv("TALLYLOG_PROFILE"))
	cobra.CheckErr(err)
	blocking.Of(c).Core.Trust.OldestRules = identity.FirstRules
	p, err := c.OpenProducer(ctx, "")
	cobra.CheckErr(err)
	pending, err := p.Send(ctx, nil, tallylog.Event{Topic: os.Args[1], Value: []byte(os.Args[2])})
	cobra.CheckErr(err)
	_, err = pending.Wait(ctx)
	cobra.CheckErr(err)
}

// old-cluster BROKERS RULES
//
// lays out in the folder c a cluster that was founded under those rules.
func oldCluster(ts *testscript.TestScript, _ bool, args []string) {
	brokers := devnet.Loopback(number(ts, ts.Getenv("PORT0")), number(ts, args[0]))
	lay(ts, devnet.Spec{Terms: devnet.DefaultTerms(4), Brokers: brokers, Rules: identity.Rules(number(ts, args[1]))})
}

// previousRelease names the variable that has the path of the last release's program.
const previousRelease = "TALLYLOG_PREVIOUS"

// previousRules returns the newest that the program has, or 0 for the first release, which does not say.
func previousRules() (identity.Rules, error) {
	var version struct {
		Rules identity.Rules `json:"newest_rules"`
	}
	printed, err := exec.Command(os.Getenv(previousRelease), "version", "--json").Output()
	if err == nil {
		err = json.Unmarshal(printed, &version)
	}
	return version.Rules, err
}

// serversOf returns the settings of a member's servers in the folder c, by their commands.
func serversOf(ts *testscript.TestScript, member string) map[string]string {
	dir, m := devnet.Dir(ts.MkAbs("c")), number(ts, member)
	servers := map[string]string{"broker": dir.Broker(m), "store": dir.Store(m, 0), "relay": dir.Relay(m)}
	maps.DeleteFunc(servers, func(_, settings string) bool {
		_, err := os.Stat(settings)
		return err != nil
	})
	return servers
}

// start-previous MEMBER...
//
// runs the members' servers with the last release's program.
func startPrevious(ts *testscript.TestScript, _ bool, members []string) {
	for _, m := range members {
		for server, settings := range serversOf(ts, m) {
			start(ts, false, []string{"old-" + server + "-" + m, ts.Getenv(previousRelease), server, "--config", settings})
		}
	}
}

// install MEMBER...
//
// has each member in turn replace those servers with this build. Meanwhile, the
// last release's program must be able to append, and both loads must go on.
func install(ts *testscript.TestScript, _ bool, members []string) {
	for _, m := range members {
		ts.Check(ts.Exec("tallylog", "broker", "safe-to-stop", "bank-"+m, "--spare", "1", "--wait"))
		servers := serversOf(ts, m)
		stopOld := func(server string) {
			signal(ts, false, []string{"TERM", "old-" + server + "-" + m})
			ends(ts, false, []string{"0", "old-" + server + "-" + m})
		}
		startNew := func(server string) {
			start(ts, false, []string{server + "-" + m, "tallylog", server, "--config", servers[server]})
		}
		// Some members replace their store first and some last, so each build's voter meets the other's store.
		others := func() {
			for server := range servers {
				if server != "broker" {
					stopOld(server)
					startNew(server)
				}
			}
		}
		storeFirst := number(ts, m)%2 == 0
		if storeFirst {
			others()
			awaitServing(ts)
		}
		ts.Check(os.RemoveAll(ts.MkAbs("hold")))
		stopOld("broker")
		ts.Check(ts.Exec("sh", "-c", `echo "down-$0" | tee -a sent.txt | "$`+previousRelease+`" produce payments`, m))
		for _, sent := range []string{"sent-old.txt", "sent-new.txt"} {
			lines := strconv.Itoa(strings.Count(ts.ReadFile(sent), "\n") + 200)
			eventually(ts, false, []string{".", "sed", "-n", lines + "p", sent})
			// Workers must handle an event that was sent with the broker down.
			event := strings.Split(ts.ReadFile(sent), "\n")[number(ts, lines)-1]
			eventually(ts, false, []string{".", "grep", "-hxF", event, "old-worker.log", "new-worker.log"})
		}
		// Short runs are the race detector's, which slows only this build. The last release's brokers
		// would set a pace at which it might never catch up, so there the loads wait for it.
		if testing.Short() {
			ts.Check(os.Mkdir(ts.MkAbs("hold"), 0o700))
		}
		startNew("broker")
		if !storeFirst {
			awaitServing(ts)
			others()
		}
	}
}

// replace MEMBER...
//
// has each member in turn replace those servers with this build, and waits for nothing.
func replace(ts *testscript.TestScript, _ bool, members []string) {
	for _, m := range members {
		for server, settings := range serversOf(ts, m) {
			signal(ts, false, []string{"TERM", "old-" + server + "-" + m})
			ends(ts, false, []string{"0", "old-" + server + "-" + m})
			if rules, _ := previousRules(); server == "broker" && rules < identity.FourthRules {
				exits(ts, false, []string{"1", "tallylog", "broker", "--config", settings})
				ts.Check(ts.Exec("tallylog", "broker", "adopt", "--config", settings))
			}
			start(ts, false, []string{server + "-" + m, "tallylog", server, "--config", settings})
		}
	}
}

// awaitServing waits until every member is sound.
func awaitServing(ts *testscript.TestScript) {
	eventually(ts, false, []string{`"spare_faults":2`, "tallylog", "status", "--json"})
}
