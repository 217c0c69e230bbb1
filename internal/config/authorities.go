package config

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"strings"

	"github.com/tallyway/tallylog/internal/format/pemtext"
)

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
