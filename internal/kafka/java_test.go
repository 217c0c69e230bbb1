//go:build kafkaclients

// The tag kafkaclients tests with other people's programs (gain not measured). It is off, since they
// must be installed. Turn it on after a change to the gateway. See journal/decisions/kafka.md.

// These tests need a JDK, and kafka-clients and slf4j-api on CLASSPATH.

package kafka_test

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

func (r *rig) java(args ...string) *exec.Cmd {
	return exec.CommandContext(r.Context(), "java", append([]string{"testdata/Client.java", r.address}, args...)...)
}

func javaSender(idempotent bool) sender {
	return func(r *rig, payments <-chan payment, report report) {
		p := reporting(r, r.java(topic, "produce", fmt.Sprint(idempotent)), report)
		for payment := range payments {
			fmt.Fprintf(p.input, "%s:%s\n", payment.Key, payment.Value)
		}
		p.finish(r)
	}
}

func javaFamily(assignor string) family {
	produce := func(j *journal, payments <-chan payment) {
		javaSender(true)(j.rig, payments, func(p payment, lane int32, offset int64, err error) {
			if j.acknowledged(p, lane, offset); err != nil {
				j.Errorf("%s: %v", p.Value, err)
			}
		})
	}
	return family{produce: produce, consume: func(j *journal, name string) (leave, kill func()) {
		type line struct {
			delivery
			Topic string
		}
		p := launch(j, j.java(strings.Join(j.subscription, ","), "consume", group, name, assignor), func(l line) {
			l.Lane = laneIn(l.Topic, l.Lane)
			j.delivered(name, l.delivery)
		})
		_, kill = p.endings(j)
		return func() { p.finish(j) }, kill
	}}
}

func TestJavaEagerKeepsEveryPromise(t *testing.T) { churn(t, javaFamily("RangeAssignor")) }

func TestJavaCooperativeKeepsEveryPromise(t *testing.T) {
	churn(t, javaFamily("CooperativeStickyAssignor"))
}

func TestJavaKeepsEveryPromiseInTwoTopics(t *testing.T) {
	churn(t, javaFamily("CooperativeStickyAssignor").ofTwoTopics(bothTopics))
}

func TestJavaFailsIfItLeavesOutATopic(t *testing.T) {
	t.Parallel()
	consumer := newRig(t, groupOver(1, topic, secondTopic)).java(topic, "consume", group, "c", "RangeAssignor")
	must(consumer.StdinPipe())(t)
	if out, _ := consumer.CombinedOutput(); !strings.Contains(string(out), "InconsistentGroupProtocolException") {
		t.Errorf("it printed %s", out)
	}
}

func TestJavaIsToldTrueOffsetsThroughKills(t *testing.T) {
	throughKills(t, promise{once: true, noErrors: true}, javaSender(true))
}

func TestJavaThatIsNotIdempotentKeepsEachKeysOrderAcrossASplit(t *testing.T) {
	unnumberedAcrossASplit(t, javaSender(false))
}

func TestJavaExampleSendsAndSettles(t *testing.T) {
	sendsAndSettles(t, "java", "Payments.java", "acct-1 pay 10", 128+int(syscall.SIGTERM))
}
