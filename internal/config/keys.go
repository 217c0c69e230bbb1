package config

import (
	"bytes"
	"crypto"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/tallyway/tallylog/internal/format/pemtext"
)

const (
	pemKey         = "PRIVATE KEY"
	pemCertificate = "CERTIFICATE"
	pemRequest     = "CERTIFICATE REQUEST"
)

// CreateKey makes a new secret key in a new file that only its owner can read. Given sshKey, a
// file with the public half of a key in the SSH agent, it writes a reference to that key instead.
func CreateKey(path, sshKey string) (crypto.Signer, error) {
	if sshKey != "" {
		return referToAgent(path, sshKey)
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	text, err := encodeKey(key)
	if err != nil {
		return nil, err
	}
	return key, Create(path, text, Secret)
}

func encodeKey(key any) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: pemKey, Bytes: der}), err
}

// ReadKey is the one place where a secret becomes a crypto.Signer. It refuses a
// file that others can read. An SSH public key in the file stands for that key in the agent.
func ReadKey(path string) (crypto.Signer, error) {
	text, err := ReadPEM(path)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if bytes.Contains(text, []byte(pemKey)) && !closed(info) {
		return nil, fmt.Errorf("other users have access to the secret key %s: run chmod 600 on it", path)
	}
	if key, err := parseAgentKey(text); key != nil || err != nil {
		return key, in(path, err)
	}
	der, err := decodePEM(path, text, pemKey)
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	if err != nil {
		return nil, in(path, err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s is not an Ed25519 key", path)
	}
	return key, nil
}

// closed reports whether other users have no access to a file. Root may hand a read-only one to a
// group, which is how Kubernetes gives a secret to a process that is not root.
func closed(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return info.Mode().Perm()&^0o700 == 0 || ok && stat.Uid == 0 && info.Mode().Perm() == 0o440
}

// EncodeCertificate turns DER into a certificate file's content.
func EncodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: pemCertificate, Bytes: der})
}

// ReadCertificate returns the DER in a certificate file.
func ReadCertificate(path string) ([]byte, error) { return readBlock(path, pemCertificate) }

// EncodeRequest turns DER into the content of a certificate request's file.
func EncodeRequest(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: pemRequest, Bytes: der})
}

// ReadRequest undoes EncodeRequest.
func ReadRequest(path string) ([]byte, error) { return readBlock(path, pemRequest) }

func readBlock(path, kind string) ([]byte, error) {
	text, err := ReadPEM(path)
	if err != nil {
		return nil, err
	}
	return decodePEM(path, text, kind)
}

func decodePEM(path string, text []byte, kind string) ([]byte, error) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != kind {
		return nil, fmt.Errorf("%s holds no %s in PEM form", path, kind)
	}
	return block.Bytes, nil
}

// ReadAuthorities reads a PEM file of CAs. Unlike x509's own reader, it passes over no certificate that it cannot read.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	saved, err := ReadSaved(path)
	if err != nil {
		return nil, err
	}
	const objectIdentifier = "\x06\x03" // begins each part of a name in DER, and is not found in text
	if bytes.Contains(saved, []byte(objectIdentifier)) {
		return nil, fmt.Errorf("%s is not all text: convert a certificate in DER with openssl x509 -inform der", path)
	}
	text, err := pemtext.TidyUnindented(saved)
	if err != nil {
		return nil, in(path, err)
	}
	pool, count := x509.NewCertPool(), 0
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		switch {
		case block.Type == pemCertificate:
			count++
			certificate, err := x509.ParseCertificate(block.Bytes)
			if err != nil {
				return nil, fmt.Errorf("%s: certificate %d: %w", path, count, err)
			}
			pool.AddCert(certificate)
		case strings.HasSuffix(block.Type, pemCertificate), block.Type == "PKCS7":
			return nil, fmt.Errorf("%s holds a %.60q: convert it to a plain %s", path, block.Type, pemCertificate)
		}
	}
	if count == 0 {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return pool, nil
}

// A member's reading keys follow the holder's own key in its key file, as further PEM blocks.
// So a profile names nothing new, and other tools still find the first key.

// ReadReadingKeys returns the X25519 keys in a key file.
func ReadReadingKeys(path string) ([]*ecdh.PrivateKey, error) {
	text, err := ReadPEM(path)
	return readingKeysIn(text), err
}

func readingKeysIn(text []byte) (keys []*ecdh.PrivateKey) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(*ecdh.PrivateKey); ok {
			keys = append(keys, key)
		}
	}
	return keys
}

func holds(keys []*ecdh.PrivateKey, key *ecdh.PrivateKey) bool {
	return slices.ContainsFunc(keys, func(other *ecdh.PrivateKey) bool { return other.Equal(key) })
}

// AddReadingKeys puts those that a key file lacks at its end, and makes the file if need be. It reports whether there were any.
func AddReadingKeys(path string, keys ...*ecdh.PrivateKey) (added bool, _ error) {
	text, err := ReadPEM(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	held := readingKeysIn(text)
	for _, key := range keys {
		if holds(held, key) {
			continue
		}
		block, err := encodeKey(key)
		if err != nil {
			return false, err
		}
		// The file's last line may lack its end.
		text, held, added = slices.Concat(text, []byte("\n"), block), append(held, key), true
	}
	if !added {
		return false, nil
	}
	return true, Replace(path, text, Secret)
}
