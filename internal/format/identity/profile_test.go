package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"net"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"
)

// fromOpenSSL returns what OpenSSL 3.0 made: a CA, certificates of versions 1 and 3 with
// serial numbers of 16 bytes, and one with the 20 bytes that it draws by default.
func fromOpenSSL(t testing.TB) (all [][]byte) {
	text, err := os.ReadFile("testdata/openssl.pem")
	if err != nil {
		t.Fatal(err)
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		all = append(all, block.Bytes)
	}
	return all
}

func ownCertificates(t testing.TB) (ca, issued []byte) {
	authority, err := NewAuthority("bank-0", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err == nil {
		issued, err = authority.Issue(Peer{Name: "outbox_1", Roles: Clients, NotAfter: time.Date(2051, 1, 2, 3, 4, 5, 0, time.UTC).UnixNano()})
	}
	if err != nil {
		t.Fatal(err)
	}
	return authority.Certificate, issued
}

func TestTheProfileAcceptsWhatOpenSSLIssues(t *testing.T) {
	all := fromOpenSSL(t)
	ca, err := readCertificate(all[0])
	if err != nil {
		t.Fatal(err)
	}
	for _, der := range all[1:3] {
		if peer, err := certifiedBy(NewestRules, ca.key, der); err != nil || peer.Name != "outbox" || peer.Roles != Producer|Reader {
			t.Errorf("got %+v, %v", peer, err)
		}
	}
	if _, err := certifiedBy(NewestRules, ca.key, all[3]); err == nil || !strings.Contains(err.Error(), "16 bytes") {
		t.Errorf("a long serial number gave %v", err)
	}
}

func TestTheProfileRefusesWhatItDoesNotState(t *testing.T) {
	_, der := ownCertificates(t)
	for fault, change := range map[string][2]string{
		"another algorithm":      {"\x2b\x65\x70", "\x2b\x65\x71"},
		"a day that never is":    {"20510102", "20510230"},
		"a time outside UTC":     {"030405Z", "030405+"},
		"a name in another form": {"\x0c\x08outbox_1", "\x1e\x08outbox_1"},
		"two names":              {"\x55\x04\x0b", "\x55\x04\x03"},
	} {
		if _, err := readCertificate(bytes.Replace(der, []byte(change[0]), []byte(change[1]), 1)); err == nil {
			t.Errorf("a certificate with %s was read", fault)
		}
	}
	for size := range len(der) + 2 {
		if _, err := readCertificate(append(der, 0)[:size]); (err == nil) != (size == len(der)) {
			t.Errorf("%d of a certificate's %d bytes gave %v", size, len(der), err)
		}
	}
}

// A certificate must mean the same before and after an upgrade from the first rules.
func FuzzTheProfileReadsAsTheLibraryDoes(f *testing.F) {
	ca, issued := ownCertificates(f)
	for _, der := range append(fromOpenSSL(f), ca, issued) {
		if _, err := readCertificate(der); err != nil {
			f.Fatal(err)
		}
		f.Add(der)
	}
	f.Fuzz(func(t *testing.T, der []byte) {
		ours, err := readCertificate(der)
		theirs, theirErr := readByLibrary(der)
		if err != nil || theirErr != nil {
			return
		}
		if ours.serial = bytes.TrimPrefix(ours.serial, []byte{0}); !reflect.DeepEqual(ours, theirs) {
			t.Errorf("the profile reads\n%+v, and the library\n%+v", ours, theirs)
		}
	})
}

func TestAnAddressIsWhatTheLibraryCanSplit(t *testing.T) {
	for address, want := range map[string]bool{
		"a.example:7400": true, "[fe80::1%eth0]:1": true, "[host]:065535": true,
		"::1:7400": false, "[]:1": false, ":1": false, "a:": false, "a:0": false, "a:65536": false, "a:+1": false, "a:1\n": false, "[a]b:1": false,
	} {
		_, _, split := net.SplitHostPort(address)
		if err := CheckAddress(address); (err == nil) != want || want && split != nil {
			t.Errorf("%q gave %v", address, err)
		}
	}
}
