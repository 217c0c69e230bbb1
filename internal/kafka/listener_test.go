package kafka_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

func TestOnlyLoopbackWorksWithoutTLS(t *testing.T) {
	if _, err := kafka.Listen(":0", kafka.TLSFiles{}); err == nil || !strings.Contains(err.Error(), "--tls-client-ca") {
		t.Errorf("the error is %v", err)
	}
}

// selfSigned returns the files of a certificate that is its own CA.
func selfSigned(t *testing.T, names ...string) (kafka.TLSFiles, tls.Certificate) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), DNSNames: names}
	if len(names) == 0 {
		template.IPAddresses = []net.IP{net.IPv4(127, 0, 0, 1)}
	}
	write := func(kind string, der []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		must(0, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))(t)
		return path
	}
	certificate := write("CERTIFICATE", must(x509.CreateCertificate(rand.Reader, template, template, public, private))(t))
	key := write("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(private))(t))
	return kafka.TLSFiles{Certificate: certificate, Key: key, ClientCA: certificate}, must(tls.LoadX509KeyPair(certificate, key))(t)
}

func TestTLSAdmitsOnlyCertifiedClients(t *testing.T) {
	t.Parallel()
	files, own := selfSigned(t)
	_, stranger := selfSigned(t)
	r := newRig(t, tallytest.Config{}, func(r *rig) { r.tls = files })
	roots := x509.NewCertPool()
	roots.AddCert(own.Leaf)
	for name, certificates := range map[string][]tls.Certificate{"no certificate": nil, "a stranger's": {stranger}} {
		if r.franz(kgo.DialTLSConfig(&tls.Config{RootCAs: roots, Certificates: certificates})).Ping(t.Context()) == nil {
			t.Errorf("a client with %s got in", name)
		}
	}
	certified := r.franz(kgo.DialTLSConfig(&tls.Config{RootCAs: roots, Certificates: []tls.Certificate{own}}))
	must(0, certified.ProduceSync(t.Context(), kgo.StringRecord("a")).FirstErr())(t)
	r.wantStored("a")
}

// Java sends no server name for a host with no dot.
func TestTLSAdvertisesAHostThatTheCertificateNames(t *testing.T) {
	t.Parallel()
	files, own := selfSigned(t, "*.bank.example", "gateway.bank.example", "gateway")
	r := newRig(t, tallytest.Config{}, func(r *rig) { r.tls = files })
	for sent, want := range map[string]string{"": "gateway", "gateway.bank.example": "gateway.bank.example"} {
		w := r.dial("c")
		w.Conn = tls.Client(w.Conn, &tls.Config{ServerName: sent, InsecureSkipVerify: true, Certificates: []tls.Certificate{own}})
		if got := ask[*kmsg.MetadataResponse](w, &kmsg.MetadataRequest{Version: 12}).Brokers[0].Host; got != want {
			t.Errorf("a client that named %q is told to dial %q, want %q", sent, got, want)
		}
	}
}

func TestRenewedTLSFilesAreTakenUpOnceTheyAreWhole(t *testing.T) {
	t.Parallel()
	files, old := selfSigned(t)
	newFiles, renewed := selfSigned(t)
	r := newRig(t, tallytest.Config{}, func(r *rig) { r.tls = files })
	shows := func(own tls.Certificate) bool {
		conn := tls.Client(r.dial("c").Conn, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{own}})
		defer func() { _ = conn.Close() }()
		must(0, conn.Handshake())(t)
		return conn.ConnectionState().PeerCertificates[0].Equal(own.Leaf)
	}
	must(0, os.Rename(newFiles.Certificate, files.Certificate))(t)
	if !shows(old) {
		t.Error("it took up a certificate without its key")
	}
	must(0, os.Rename(newFiles.Key, files.Key))(t)
	eventually(t, "it shows the new certificate", func() bool { return shows(renewed) })
	must(0, r.franz(kgo.DialTLSConfig(&tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{renewed}})).Ping(t.Context()))(t)
}

func TestTLSFilesSavedOnWindowsLoad(t *testing.T) {
	files, _ := selfSigned(t)
	for _, path := range []string{files.Certificate, files.Key} {
		text := "\ufeff" + strings.ReplaceAll(string(must(os.ReadFile(path))(t)), "\n", "\r\n")
		must(0, os.WriteFile(path, []byte(text), 0o600))(t)
	}
	must(0, must(kafka.Listen("127.0.0.1:0", files))(t).Close())(t)
}

func TestAClientCAThatWasJoinedWithItsMarkIsTrusted(t *testing.T) {
	t.Parallel()
	files, _ := selfSigned(t)
	second, client := selfSigned(t)
	joined := string(must(os.ReadFile(files.ClientCA))(t)) + "\ufeff" + string(must(os.ReadFile(second.ClientCA))(t))
	files.ClientCA = filepath.Join(t.TempDir(), "joined.pem")
	must(0, os.WriteFile(files.ClientCA, []byte(joined), 0o600))(t)
	r := newRig(t, tallytest.Config{}, func(r *rig) { r.tls = files })
	must(0, r.franz(kgo.DialTLSConfig(&tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{client}})).Ping(t.Context()))(t)
}

func TestTransactionsAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{})
	if _, _, err := r.franz(kgo.TransactionalID("t")).ProducerID(t.Context()); !errors.Is(err, kerr.TransactionalIDAuthorizationFailed) {
		t.Errorf("the error is %v", err)
	}
	request := produceRequest(7, 0, 0, "a")
	request.TransactionID = new("t")
	wantCode(t, ask[*kmsg.ProduceResponse](r.dial("p"), request).Topics[0].Partitions[0].ErrorCode, kerr.TransactionalIDAuthorizationFailed)
	r.wantStored()
}

// everyRequest yields each kind of request in each version, with one item in each list.
func everyRequest(yield func(kmsg.Request) bool) {
	for key := range int16(kmsg.MaxKey + 1) {
		for version := int16(0); kmsg.RequestForKey(key) != nil && version <= kmsg.RequestForKey(key).MaxVersion(); version++ {
			request := kmsg.RequestForKey(key)
			populate(reflect.ValueOf(request).Elem())
			if request.SetVersion(version); !yield(request) {
				return
			}
		}
	}
}

func populate(v reflect.Value) {
	for field, value := range v.Fields() {
		switch {
		case !field.IsExported():
		case field.Name == "Acks":
			value.SetInt(1)
		case field.Name == "Topic" && value.Kind() == reflect.String:
			value.SetString(topic)
		case field.Name == "Group" && value.Kind() == reflect.String:
			value.SetString(group)
		case value.Kind() == reflect.Slice:
			if value.Set(reflect.MakeSlice(field.Type, 1, 1)); field.Type.Elem().Kind() == reflect.Struct {
				populate(value.Index(0))
			}
		}
	}
}

// hasCode looks through a whole response.
func hasCode(v reflect.Value, code int16) bool {
	switch v.Kind() {
	case reflect.Slice:
		return v.Len() > 0 && hasCode(v.Index(0), code)
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.Name == "ErrorCode" && value.Int() == int64(code) || hasCode(value, code) {
				return true
			}
		}
	}
	return false
}

func quietly(r *rig) { r.config.Log = slog.New(slog.DiscardHandler) }

func TestEveryRequestIsAnswered(t *testing.T) {
	t.Parallel()
	w := newRig(t, tallytest.Config{}, quietly).dial("c")
	newest := map[int16]int16{}
	for _, api := range ask[*kmsg.ApiVersionsResponse](w, &kmsg.ApiVersionsRequest{Version: 3}).ApiKeys {
		newest[api.ApiKey] = api.MaxVersion
	}
	for request := range everyRequest {
		key, version := kmsg.Key(request.Key()), request.GetVersion()
		if key == kmsg.ControlledShutdown && version == 0 {
			continue // its header is like no other, and only old brokers send it
		}
		most, offered := newest[request.Key()]
		offered = offered && version <= most
		response := request.ResponseKind()
		if key == kmsg.ApiVersions && !offered {
			response.SetVersion(0)
		}
		w.send(request)
		w.receive(response)
		if !offered && !hasCode(reflect.ValueOf(response).Elem(), kerr.UnsupportedVersion.Code) {
			t.Errorf("%s %d is not offered, and got %+v", key.Name(), version, response)
		}
	}
}

func TestWhatIsNotKafkaIsHungUpOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{})
	for _, input := range []string{
		"GET / HTTP/1.1\r\n\r\n",
		"\x00\x20\x00\x00\x00\x03",                                                 // 2 MiB of Metadata
		"\x00\x00\x00\x0a\x7f\x00\x00\x00\x00\x00\x00\x01\xff\xff",                 // an unknown API
		"\x00\x00\x00\x0e\x00\x03\x00\x01\x00\x00\x00\x01\xff\xff\x7f\xff\xff\xff", // two billion topics
	} {
		w := r.dial("c")
		must(io.WriteString(w, input))(t)
		if _, err := w.frame(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%q ended with %v", input, err)
		}
	}
}

// FuzzListener sends one frame, which must be answered or hung up on, and leave the gateway working.
func FuzzListener(f *testing.F) {
	r := newRig(f, tallytest.Config{}, quietly, func(r *rig) { r.config.Timeout = 200 * time.Millisecond })
	add := func(request kmsg.Request) { f.Add(kmsg.NewRequestFormatter().AppendRequest(nil, request, 1)[4:]) }
	for request := range everyRequest {
		if request.Key() <= int16(kmsg.InitProducerID) || request.GetVersion() == request.MaxVersion() {
			add(request)
		}
	}
	add(produceRequest(7, 0, 0, "a", "b"))
	add(joinRequest(group, "", topic, []int32{1}))
	add(&kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: group, MemberID: "m", SubscribedTopicNames: []string{topic}})
	const marker = 0x7a11_7106 // the correlation id of a request that follows each frame
	versions := kmsg.NewRequestFormatter().AppendRequest(nil, &kmsg.ApiVersionsRequest{}, marker)
	var w *wire
	f.Fuzz(func(t *testing.T, frame []byte) {
		if w == nil {
			w = &wire{Conn: must(net.Dial("tcp", r.address))(t)}
		}
		_, err := w.Write(slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame, versions))
		for answer := make([]byte, 4); err == nil && binary.BigEndian.Uint32(answer) != marker; {
			answer, err = w.frame()
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the gateway fell silent")
		}
		if err != nil {
			_ = w.Close()
			w = nil
		}
	})
}

func TestEveryClientCAOfAFileIsTrustedOrTheFileIsRefused(t *testing.T) {
	t.Parallel()
	files, first := selfSigned(t)
	other, second := selfSigned(t)
	third, _ := selfSigned(t)
	read := func(path string) string { return string(must(os.ReadFile(path))(t)) }
	a, b, c := read(files.ClientCA), read(other.ClientCA), read(third.ClientCA)
	files.ClientCA = filepath.Join(t.TempDir(), "joined.pem")
	for name, file := range map[string]struct {
		text, refusal string
		second        bool // is trusted
	}{
		"no last newline":     {text: strings.TrimSpace(a) + b + c, second: true},
		"that, then comments": {text: strings.TrimSpace(a) + "# second\n" + b + c, second: true},
		"UTF-16":              {text: a + "\xff\xfe" + strings.Join(strings.Split(b, ""), "\x00") + "\x00", second: true},
		"with a key":          {text: a + read(other.Key) + b, second: true},
		"commented out":       {text: a + "# " + b},
		"unended comment":     {text: a + "# the end" + b, refusal: "block 2 does not begin its line"},
		"indented":            {text: a + "  " + b, refusal: "block 2 does not begin its line"},
		"cut short":           {text: a + b[:100] + "\n" + c, refusal: "block 2 is cut short or damaged"},
		"a line missing":      {text: a + b[:28] + b[93:], refusal: "certificate 2: x509"},
		"another form":        {text: a + strings.ReplaceAll(b, "CERTIFICATE", "TRUSTED CERTIFICATE"), refusal: "TRUSTED CERTIFICATE"},
		"DER":                 {text: a + string(second.Leaf.Raw), refusal: "DER"},
	} {
		must(0, os.WriteFile(files.ClientCA, []byte(file.text), 0o600))(t)
		listener, err := kafka.Listen("127.0.0.1:0", files)
		if (err == nil) != (file.refusal == "") || err != nil && !strings.Contains(err.Error(), file.refusal) {
			t.Errorf("%s: the error is %v", name, err)
		}
		if err != nil {
			continue
		}
		if one, two := admits(t, listener, first), admits(t, listener, second); file.refusal == "" && (!one || two != file.second) {
			t.Errorf("%s: the first is trusted: %v, and the second: %v", name, one, two)
		}
		must(0, listener.Close())(t)
	}
}

func admits(t *testing.T, listener net.Listener, client tls.Certificate) bool {
	dialled := tls.Client(must(net.Dial("tcp", listener.Addr().String()))(t), &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{client}})
	defer func() { _ = dialled.Close() }()
	go func() { _, _ = dialled.Write([]byte{0}) }()
	accepted := must(listener.Accept())(t)
	defer func() { _ = accepted.Close() }()
	_, err := accepted.Read(make([]byte, 1))
	return err == nil
}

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

func TestNewFranzProducerLosesNoRecordToGatewaysThatEndBeforeTheirFirstAnswer(t *testing.T) {
	files, own := selfSigned(t)
	for name, secure := range map[string]bool{"killed": false, "stopped, with TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var options []kgo.Opt
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly, func(r *rig) {
				if secure {
					r.tls, options = files, []kgo.Opt{kgo.DialTLSConfig(&tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{own}})}
				}
			})
			outcome := make(chan error, 1)
			r.duringOutage(func() {
				r.crash() // so that it knows no topic
				r.franz(options...).Produce(t.Context(), kgo.StringRecord("first"), func(_ *kgo.Record, err error) { outcome <- err })
				for range 3 {
					eventually(t, "the client waits for the topic", func() bool { return len(outcome) > 0 || r.metric("requests_total Metadata") > 0 })
					if !secure {
						r.answers.closeAll()
					}
					r.stop()
					r.start()
				}
			})
			must(0, <-outcome)(t)
			r.wantStored("first")
		})
	}
}

// After a reset, franz-go would try for ever, and never say that TLS may be missing.
func TestMistakenClientsConnectionEndsInOrder(t *testing.T) {
	t.Parallel()
	w := newRig(t, tallytest.Config{}, quietly).dial("c")
	must(io.WriteString(w, "GET / HTTP/1.1\r\n\r\n"))(t)
	if _, err := w.frame(); !errors.Is(err, io.EOF) {
		t.Errorf("the connection ended with %v", err)
	}
}

// orderly ends as a connection through a proxy does, which passes no reset on.
type orderly struct{ net.Conn }

func (c orderly) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if errors.Is(err, syscall.ECONNRESET) {
		err = io.EOF
	}
	return n, err
}

func TestNewFranzProducerBehindAProxyLosesNoRecordToGatewaysThatAreKilled(t *testing.T) {
	known.Race(t)
	t.Parallel()
	r, outcome := newRig(t, tallytest.Config{Lanes: 1}, quietly), make(chan error, 1)
	r.duringOutage(func() {
		r.franz(kgo.Dialer(func(_ context.Context, network, address string) (net.Conn, error) {
			conn, err := r.Dial(network, address)
			return orderly{conn}, err
		})).Produce(t.Context(), kgo.StringRecord("first"), func(_ *kgo.Record, err error) { outcome <- err })
		for range 3 {
			eventually(t, "the client waits for the topic", func() bool { return len(outcome) > 0 || r.metric("requests_total Metadata") > 0 })
			r.answers.closeAll()
			r.whileDown(func() {})
		}
	})
	must(0, <-outcome)(t)
}
