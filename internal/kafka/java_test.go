//go:build kafkaclients

// The tag kafkaclients tests with other people's programs (gain not measured). It is off, since they
// must be installed. Turn it on after a change to the gateway. See journal/decisions/kafka.md.

// These tests need a JDK, and kafka-clients and slf4j-api on CLASSPATH.

package kafka_test

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
)

func (r *rig) java(args ...string) *exec.Cmd {
	return exec.CommandContext(r.Context(), "java", append([]string{"testdata/Client.java", r.address, topic}, args...)...)
}

func javaSender(idempotent bool) sender {
	return func(r *rig, payments <-chan payment, report report) {
		p := reporting(r, r.java("produce", fmt.Sprint(idempotent)), report)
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
		p := launch(j, j.java("consume", group, name, assignor), func(d delivery) { j.delivered(name, d) })
		_, kill = p.endings(j)
		return func() { p.finish(j) }, kill
	}}
}

func TestJavaEagerKeepsEveryPromise(t *testing.T) { churn(t, javaFamily("RangeAssignor")) }

func TestJavaCooperativeKeepsEveryPromise(t *testing.T) {
	churn(t, javaFamily("CooperativeStickyAssignor"))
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
