package kafka_test

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog/tallytest"
)

func TestConnectionsThatShowNoCertificateDoNotKeepClientsOut(t *testing.T) {
	files, own := selfSigned(t)
	r := newRig(t, tallytest.Config{}, quietly, func(r *rig) { r.tls = files })
	ping := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		client := r.franz(kgo.DialTLSConfig(&tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{own}}))
		defer client.Close()
		return client.Ping(ctx)
	}
	must(0, ping())(t)

	for range 4100 {
		silent := must(net.Dial("tcp", r.address))(t)
		t.Cleanup(func() { _ = silent.Close() })
	}
	time.Sleep(time.Second)
	if err := ping(); err != nil {
		t.Errorf("a client with a good certificate cannot get in: %v", err)
	}
}

func TestHandshakeIsBoundedAndWhatFollowsIsNot(t *testing.T) {
	t.Parallel()
	files, own := selfSigned(t)
	r := newRig(t, tallytest.Config{}, quietly, func(r *rig) { r.tls = files })
	showing := func(copies int) *kgo.Client {
		padded := own
		padded.Certificate = slices.Repeat(own.Certificate, copies)
		return r.franz(kgo.ProducerBatchCompression(kgo.NoCompression()),
			kgo.DialTLSConfig(&tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{padded}}))
	}
	if showing(500).Ping(t.Context()) == nil {
		t.Error("a client with a chain of 500 certificates got in")
	}
	must(0, showing(10).ProduceSync(t.Context(), kgo.SliceRecord(make([]byte, 100<<10))).FirstErr())(t)
}
