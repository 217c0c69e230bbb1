//go:build kafkaclients

// The tag kafkaclients tests with other people's programs (gain not measured). It is off, since they
// must be installed. Turn it on after a change to the gateway. See journal/decisions/kafka.md.

// These tests need kcat and node on PATH, KafkaJS on NODE_PATH, and Debian's python3-confluent-kafka.

package kafka_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

func (r *rig) kcat(args ...string) *exec.Cmd {
	return exec.CommandContext(r.Context(), "kcat", append([]string{"-b", r.address}, args...)...)
}

func (r *rig) kafkaJS(args ...string) *exec.Cmd {
	return exec.CommandContext(r.Context(), "node", append([]string{"testdata/kafkajs.js", r.address, topic}, args...)...)
}

// process is a client that prints JSON lines.
type process struct {
	*exec.Cmd
	input io.WriteCloser
	wait  func() error
}

func launch[T any](t testing.TB, cmd *exec.Cmd, each func(T)) process {
	input, output := must(cmd.StdinPipe())(t), must(cmd.StdoutPipe())(t)
	cmd.Stderr = t.Output()
	must(0, cmd.Start())(t)
	wait := sync.OnceValue(func() error {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			// A kill may cut the last line short. Any other loss is the checker's to find.
			if line := new(T); json.Unmarshal(lines.Bytes(), line) == nil {
				each(*line)
			}
		}
		return cmd.Wait()
	})
	go func() { _ = wait() }()
	t.Cleanup(func() { _ = wait() })
	return process{cmd, input, wait}
}

func (p process) finish(t testing.TB) {
	_ = p.input.Close()
	if err := p.wait(); err != nil {
		t.Errorf("%s: %v", p.Args[0], err)
	}
}

func (p process) endings(t testing.TB) (leave, kill func()) {
	return func() {
		must(0, p.Process.Signal(syscall.SIGTERM))(t)
		p.finish(t)
	}, func() { must(0, p.Process.Kill())(t) }
}

func kcatProduce(j *journal, payments <-chan payment) {
	p := launch(j, j.kcat("-E", "-P", "-t", topic, "-K", ":", "-X", "enable.idempotence=true", "-X", "partitioner=murmur2_random"), func(any) {})
	for payment := range payments {
		fmt.Fprintf(p.input, "%s:%s\n", payment.Key, payment.Value)
		j.acknowledged(payment, 0, -1)
	}
	p.finish(j)
}

type kcatLine struct {
	Topic        string
	Partition    uint32
	Offset       uint64
	Key, Payload string
	Headers      []string // names and values in turn
}

func (l kcatLine) header(name string) string {
	if i := slices.Index(l.Headers, name); i >= 0 {
		return l.Headers[i+1]
	}
	return ""
}

// kcatFamily gives each consumer the default client id, unless it is to be named.
func kcatFamily(assignor string, named bool) family {
	// kcat drops a message that it polls as SIGTERM arrives, after librdkafka has stored its offset.
	return family{dropsOne: true, produce: kcatProduce, consume: func(j *journal, name string) (leave, kill func()) {
		id := "rdkafka"
		if named {
			id = name
		}
		cmd := j.kcat("-E", "-q", "-u", "-J", "-X", "client.id="+id, "-X", "partition.assignment.strategy="+assignor,
			"-X", "heartbeat.interval.ms=200", "-X", "auto.commit.interval.ms=200", "-G", group)
		cmd.Args = append(cmd.Args, j.subscription...)
		return launch(j, cmd, func(l kcatLine) {
			j.delivered(name, delivery{payment{l.Key, l.Payload}, laneIn(l.Topic, l.Partition), l.Offset, l.header(records.MemberHeader)})
		}).endings(j)
	}}
}

func TestKcatEagerKeepsEveryPromise(t *testing.T) { churn(t, kcatFamily("range", true)) }

func TestKcatCooperativeKeepsEveryPromise(t *testing.T) {
	churn(t, kcatFamily("cooperative-sticky", true))
}

func TestKcatWithOneClientIDKeepsEveryPromise(t *testing.T) { churn(t, kcatFamily("range", false)) }

func TestKcatKeepsEveryPromiseInTwoTopics(t *testing.T) {
	churn(t, kcatFamily("cooperative-sticky", true).ofTwoTopics(bothTopics))
}

func TestLibrdkafkaShowsWhyASubscriptionIsRefused(t *testing.T) {
	r := newRig(t, groupOver(1, topic, secondTopic))
	const reason = `must subscribe to topics "payments" and "cancellations"`
	if out, _ := r.kcat("-G", group, topic).CombinedOutput(); !strings.Contains(string(out), reason) {
		t.Errorf("kcat printed %s", out)
	}
	const poll = `import sys, confluent_kafka as k
c = k.Consumer({"bootstrap.servers": sys.argv[1], "group.id": sys.argv[2], "client.id": "python"})
c.subscribe(["^cancel.*"])
print(c.poll(60).error().str())`
	if out, _ := exec.CommandContext(t.Context(), "/usr/bin/python3", "-c", poll, r.address, group).CombinedOutput(); !strings.Contains(string(out), reason) {
		t.Errorf("Python printed %s", out)
	}
}

func kafkaJSProduce(j *journal, payments <-chan payment) {
	type sent struct {
		payment
		Lane   int32
		Offset int64
	}
	acknowledged := make(chan struct{}, 1)
	p := launch(j, j.kafkaJS("produce"), func(s sent) {
		j.acknowledged(s.payment, s.Lane, s.Offset)
		acknowledged <- struct{}{}
	})
	for payment := range payments {
		_ = json.NewEncoder(p.input).Encode(payment) // finish reports a client that died
		select {
		case <-acknowledged:
		case <-j.Context().Done():
		}
	}
	p.finish(j)
}

func TestKafkaJSKeepsEveryPromise(t *testing.T) {
	churn(t, family{produce: kafkaJSProduce, consume: func(j *journal, name string) (leave, kill func()) {
		return launch(j, j.kafkaJS("consume", group, name), func(d delivery) { j.delivered(name, d) }).endings(j)
	}})
}

func TestKafkaJSListsTopicsGroupsAndLag(t *testing.T) {
	r := newRig(t, tallytest.Config{})
	r.fill(3, make([]tallylog.Event, 5)...)
	got, want := must(r.kafkaJS("lag", group).Output())(t), `{"Topics":["payments"],"Groups":["settlement"],"Lag":5}`+"\n"
	if string(got) != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestKafkaJSIsToldThatItCannotSetOffsets(t *testing.T) {
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 2)...)
	if got := must(r.kafkaJS("set", group).Output())(t); !strings.Contains(string(got), "only as it is made") {
		t.Errorf("its program got %s", got)
	}
}

func TestKafkaJSThatSeeksBackUnderAutomaticCommitsGetsTheRecordAgain(t *testing.T) {
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.fill(0, make([]tallylog.Event, 3)...)
	offsets := make(chan int, 100)
	launch(t, r.kafkaJS("seek", group), func(offset int) { offsets <- offset })
	for _, want := range []int{0, 1, 1, 2} {
		eventually(t, "a record comes", func() bool { return len(offsets) > 0 })
		if got := <-offsets; got != want {
			t.Fatalf("it got offset %d, want %d", got, want)
		}
	}
}

func TestKafkaJSThatCatchesNoErrorGoesOnAfterARefusedCommit(t *testing.T) {
	for name, lose := range map[string]func(*rig){
		"its lane is taken":    func(r *rig) { must(r.cluster.TakeLane(r.Context(), group, 0))(r) },
		"its gateway restarts": func(r *rig) { r.whileDown(func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			r.fill(0, make([]tallylog.Event, 3)...)
			offsets := make(chan int, 100)
			p := launch(t, r.kafkaJS("commit", group), func(offset int) { offsets <- offset })
			eventually(t, "a record comes", func() bool { return len(offsets) > 0 })
			lose(r)
			must(0, p.input.Close())(t)
			eventually(t, "all are committed", func() bool { return r.group().Lanes[0].Committed == 3 })
		})
	}
}

// A refused commit would cost it 20 s.
func TestKafkaJSJoinsAgainAfterARestartBeforeItHandlesARecord(t *testing.T) {
	t.Parallel()
	var log logged
	r := newRig(t, tallytest.Config{Lanes: 1}, log.instead)
	r.fill(0, tallylog.Event{})
	p := launch(t, r.kafkaJS("commit", group), func(int) {})
	must(0, p.input.Close())(t)
	eventually(t, "one is committed", func() bool { return r.group().Lanes[0].Committed == 1 })
	time.Sleep(time.Second) // for that commit's answer
	must(0, p.Process.Signal(syscall.SIGSTOP))(t)
	r.whileDown(func() { r.fill(0, tallylog.Event{}) })
	must(0, p.Process.Signal(syscall.SIGCONT))(t)
	eventually(t, "both are committed", func() bool { return r.group().Lanes[0].Committed == 2 })
	if log.has("NOT_COORDINATOR") {
		t.Error("a commit was refused")
	}
}

func TestKafkaJSThatCommitsAcrossARestartJoinsAgainWithoutRetrying(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	var log logged
	r, offsets := newRig(t, tallytest.Config{Lanes: 1}, log.instead), make(chan int, 100)
	r.fill(0, tallylog.Event{})
	p := launch(t, r.kafkaJS("commit", group), func(offset int) { offsets <- offset })
	eventually(t, "a record comes", func() bool { return len(offsets) > 0 })
	r.whileDown(func() {})
	must(0, p.input.Close())(t)
	eventually(t, "it is committed", func() bool { return r.group().Lanes[0].Committed == 1 })
	if refusals := log.count("as=NOT_COORDINATOR"); refusals > 1 {
		t.Errorf("its commit was refused %d times", refusals)
	}
}

func TestKcatReadsBackWhatItWroteUnderEveryCompression(t *testing.T) {
	r := newRig(t, tallytest.Config{})
	var want []string
	for _, codec := range []string{"none", "gzip", "snappy", "lz4", "zstd"} {
		cmd := r.kcat("-P", "-t", topic, "-K", ":", "-z", codec, "-H", "codec="+codec, "-X", "partitioner=murmur2_random")
		var input strings.Builder
		for i := range 5000 {
			fmt.Fprintf(&input, "%s:payment %d\n", codec, i)
			want = append(want, fmt.Sprintf("%s payment %d codec=%[1]s,tallylog-member=bank-0", codec, i))
		}
		cmd.Stdin, cmd.Stderr = strings.NewReader(input.String()), t.Output()
		must(0, cmd.Run())(t)
	}
	got := strings.Split(strings.TrimSpace(string(must(r.kcat("-C", "-t", topic, "-e", "-f", "%k %s %h\n").Output())(t))), "\n")
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("wrote %d lines, and read %d, the first being %q", len(want), len(got), got[0])
	}
}

func TestKcatIsRefusedWithItsDefaultPartitioner(t *testing.T) {
	r := newRig(t, tallytest.Config{})
	cmd := r.kcat("-P", "-t", topic, "-K", ":")
	cmd.Stdin = strings.NewReader("alice:1\nbob:2\ncarol:3\n")
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "failed to validate record") {
		t.Errorf("kcat ended with %v: %s", err, out)
	}
	for _, e := range r.stored() {
		if e.Lane != tallylog.LaneOfKey(e.Key, 8) {
			t.Errorf("%s is stored in lane %d", e.Key, e.Lane)
		}
	}
}

// reporting starts a producer that prints each record's outcome.
func reporting(r *rig, cmd *exec.Cmd, report report) process {
	type outcome struct {
		payment
		Lane   int32
		Offset int64
		Error  string
	}
	return launch(r, cmd, func(o outcome) {
		var err error
		if o.Error != "" {
			err = errors.New(o.Error)
		}
		report(o.payment, o.Lane, o.Offset, err)
	})
}

// librdkafkaSender uses Python, since kcat does not say which record an offset is of.
func librdkafkaSender(settings ...string) sender {
	return func(r *rig, payments <-chan payment, report report) {
		p := reporting(r, exec.CommandContext(r.Context(), "/usr/bin/python3", append([]string{"testdata/librdkafka.py", topic, "bootstrap.servers=" + r.address}, settings...)...), report)
		for payment := range payments {
			_ = json.NewEncoder(p.input).Encode(payment) // finish reports a client that died
		}
		p.finish(r)
	}
}

func TestLibrdkafkaIsToldTrueOffsetsThroughKills(t *testing.T) {
	throughKills(t, promise{once: true, noErrors: true}, librdkafkaSender("enable.idempotence=true", "partitioner=murmur2_random"))
}

func TestLibrdkafkaWithDefaultsIsToldTrueOffsetsThroughKills(t *testing.T) {
	throughKills(t, promise{}, withoutKeys(librdkafkaSender()))
}

// This client sends five records a round trip. With no bound on its queue, a slow machine would have them time out there.
func TestLibrdkafkaStoresOnceThroughKillsOfAGatewayThatMayNotRead(t *testing.T) {
	throughKills(t, promise{once: true, noErrors: true, writeOnly: true},
		librdkafkaSender("enable.idempotence=true", "partitioner=murmur2_random", "batch.num.messages=1", "queue.buffering.max.messages=1000"))
}

func TestKcatLoadsInBulkIntoABusyLane(t *testing.T) {
	const lines = 100_000
	r := newRig(t, tallytest.Config{Lanes: 1})
	stop := r.keepBusy()
	cmd := r.kcat("-P", "-t", topic)
	cmd.Stdin = strings.NewReader(strings.Repeat("pay\n", lines))
	out, err := cmd.CombinedOutput()
	if stop(); err != nil {
		t.Fatalf("kcat ended with %v: %.200s", err, out)
	}
	if loaded := slices.DeleteFunc(r.stored(), func(e tallylog.Record) bool { return e.Value == nil }); len(loaded) != lines {
		t.Errorf("%d lines are stored", len(loaded))
	}
}

// The outage begins when one lane's session is open and another's is not. So the first lane's
// batch times out and is stored later, while the other's times out before it is sequenced.
func TestLibrdkafkaStoresOnceThroughAnOutageThatOutlastsTheGatewaysTimeout(t *testing.T) {
	const lanes, timeout = 512, 2 * time.Second
	r := newRig(t, tallytest.Config{Lanes: lanes}, func(r *rig) { r.config.Timeout = timeout })
	payments := make(chan payment)
	var sending sync.WaitGroup
	sending.Go(func() {
		send := librdkafkaSender("enable.idempotence=true", "partitioner=murmur2_random", "retry.backoff.ms=5000", "batch.num.messages=1")
		send(r, payments, func(p payment, _ int32, _ int64, err error) {
			if err != nil {
				t.Errorf("%s: %v", p.Value, err)
			}
		})
	})
	var want []string
	pay := func(lane int) {
		want = append(want, fmt.Sprint(len(want)))
		for key := 0; ; key++ {
			if tallylog.LaneOfKey(fmt.Append(nil, key), lanes) == lane {
				payments <- payment{fmt.Sprint(key), want[len(want)-1]}
				return
			}
		}
	}
	pay(0)
	eventually(t, "the first is stored", func() bool { return len(r.stored()) == 1 })
	must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(t)
	pay(0)
	time.Sleep(timeout / 4)
	pay(lanes - 1)
	pay(lanes - 1)
	time.Sleep(timeout + timeout/8) // until the first of the two has timed out
	r.cluster.StartBroker(2)
	r.cluster.StartBroker(3)
	close(payments)
	sending.Wait()
	r.wantStored(want...)
}

func TestLibrdkafkaExampleSendsAndSettles(t *testing.T) {
	sendsAndSettles(t, "/usr/bin/python3", "payments.py", "b'acct-1' b'pay 10'", 0)
}

// sendsAndSettles runs an example, which prints the payment as shown, and ends with the status on SIGTERM.
func sendsAndSettles(t *testing.T, program, file, shown string, status int) {
	r := newRig(t, tallytest.Config{Lanes: 8})
	example := func(args ...string) *exec.Cmd {
		return exec.CommandContext(r.Context(), program, append([]string{"../../examples/kafka/" + file, r.address}, args...)...)
	}
	lane := tallylog.LaneOfKey([]byte("acct-1"), 8)
	if out := must(example("send", "acct-1", "pay 10").Output())(t); string(out) != fmt.Sprintf("lane %d offset 0\n", lane) {
		t.Errorf("send printed %q", out)
	}
	var out strings.Builder
	settle := example("settle", filepath.Join(t.TempDir(), "payments.db"))
	settle.Stdout, settle.Stderr = &out, t.Output()
	must(0, settle.Start())(t)
	eventually(t, "it is committed", func() bool { return r.group().Lanes[lane].Committed == 1 })
	must(0, settle.Process.Signal(syscall.SIGTERM))(t)
	if err := settle.Wait(); settle.ProcessState.ExitCode() != status {
		t.Errorf("settle ended with %v", err)
	}
	if want := fmt.Sprintf("%d 0 %s\n", lane, shown); out.String() != want {
		t.Errorf("settle printed %q, want %q", out.String(), want)
	}
}

func TestKcatShowsWhyAGroupIsUnknown(t *testing.T) {
	r := newRig(t, tallytest.Config{})
	if out, err := r.kcat("-G", "none", topic).CombinedOutput(); err == nil || !strings.Contains(string(out), "tallylog group create") {
		t.Errorf("kcat ended with %v: %s", err, out)
	}
}

func TestKcatFromTheEndSkipsNothingForItsGroup(t *testing.T) {
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 100)...)
	launch(r, r.kcat("-q", "-o", "end", "-X", "heartbeat.interval.ms=200", "-X", "auto.commit.interval.ms=200", "-G", group, topic), func(any) {})
	eventually(t, "its fetch is refused", func() bool {
		r.fill(0, tallylog.Event{})
		return r.metric("errors_total TOPIC_AUTHORIZATION_FAILED") > 0
	})
	r.wantCommitted(0)
}

// Each kill costs it the one send whose answer was lost.
func TestKafkaJSStoresOnceThroughKills(t *testing.T) {
	throughKills(t, promise{once: true, mostErrors: 3}, kafkaJSSender("report"))
}

func TestKafkaJSThatGivesNoTimestampStoresOnceThroughKills(t *testing.T) {
	throughKills(t, promise{once: true, mostErrors: 3}, kafkaJSSender("report", "undated"))
}

// It would send a retry to another partition, with that one's next sequence.
func TestKafkaJSIsRefusedKeylessRecordsOnSeveralLanes(t *testing.T) {
	r := newRig(t, tallytest.Config{}, quietly)
	cmd := r.kafkaJS("report")
	cmd.Stdin = strings.NewReader(`{"Value":"keyless"}` + "\n" + `{"Key":"k","Value":"keyed"}` + "\n")
	if out := must(cmd.Output())(t); !strings.Contains(string(out), "failed the validation") {
		t.Errorf("its program got %s", out)
	}
	r.wantStored("keyed")
}

func kafkaJSSender(args ...string) sender {
	return func(r *rig, payments <-chan payment, report report) {
		reported := make(chan struct{}, 1)
		p := reporting(r, r.kafkaJS(args...), func(p payment, lane int32, offset int64, err error) {
			report(p, lane, offset, err)
			reported <- struct{}{}
		})
		for payment := range payments {
			_ = json.NewEncoder(p.input).Encode(payment) // finish reports a client that died
			select {
			case <-reported:
			case <-r.Context().Done():
			}
		}
		p.finish(r)
	}
}

func TestKafkaJSThatIsNotIdempotentKeepsEachKeysOrderAcrossASplit(t *testing.T) {
	unnumberedAcrossASplit(t, kafkaJSSender("report", "unnumbered"))
}

func TestLibrdkafkaThatIsNotIdempotentKeepsEachKeysOrderAcrossASplit(t *testing.T) {
	unnumberedAcrossASplit(t, librdkafkaSender("partitioner=murmur2_random"))
}

func TestKcatReadsUnderAnUnknownGroup(t *testing.T) {
	r := newRig(t, tallytest.Config{Lanes: 1}, makingGroups)
	r.fill(0, tallylog.Event{Value: []byte("a")})
	reader := r.beside(func(r *rig) { r.roles, r.config.UnknownGroups = identity.Reader, kafka.OnlyAssign })
	assigned := must(exec.CommandContext(t.Context(), "/usr/bin/python3", "-c", `import sys, confluent_kafka as k
c = k.Consumer({"bootstrap.servers": sys.argv[1], "group.id": "any", "auto.offset.reset": "earliest"})
c.assign([k.TopicPartition(sys.argv[2], 0)])
print(c.poll().value().decode())
c.close()`, reader.address, topic).Output())(t)
	subscribed := must(r.kcat("-c", "1", "-G", "fraud", topic).Output())(t)
	if string(assigned) != "a\n" || string(subscribed) != "a\n" {
		t.Errorf("it read %q by assignment, and %q by subscription", assigned, subscribed)
	}
}

func TestKcatSignsInAsAUser(t *testing.T) {
	r := newRig(t, tallytest.Config{Lanes: 1}, withUsers)
	r.fill(0, tallylog.Event{Value: []byte("a")})
	with := func(password string, args ...string) *exec.Cmd {
		return r.kcat(append([]string{"-Xsecurity.protocol=SASL_PLAINTEXT", "-Xsasl.mechanism=PLAIN", "-Xsasl.username=settler", "-Xsasl.password=" + password}, args...)...)
	}
	if got := must(with("settler-secret", "-c", "1", "-G", group, topic).Output())(t); string(got) != "a\n" {
		t.Errorf("it read %q", got)
	}
	if out, err := with("wrong", "-C", "-t", topic, "-e").CombinedOutput(); err == nil || !strings.Contains(string(out), "another password") {
		t.Errorf("kcat ended with %v: %s", err, out)
	}
}
