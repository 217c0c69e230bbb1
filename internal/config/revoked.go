package config

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// A member's admins note what they revoke beside their certificates, a number to a line, since a recovery may lose its block.

func (id Identity) revokedPath() string {
	return RevokedPath(filepath.Dir(id.CertificatePath), id.Cluster.Member(id.Credential.Member).GetName())
}

// RevokedPath names that file in a folder.
func RevokedPath(folder, member string) string { return filepath.Join(folder, member+".revocations") }

// NoteRevoked does nothing for an admin whose certificate is in no file.
func (id Identity) NoteRevoked(serials [][]byte) error {
	if id.CertificatePath == "" {
		return nil
	}
	if err := Create(id.revokedPath(), nil, Public); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := os.OpenFile(id.revokedPath(), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	text := []byte("\n") // a full disk may have left part of a line
	for _, serial := range serials {
		text = fmt.Appendf(text, "%x\n", serial)
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}

// Revoked returns the noted numbers end to end, oldest first.
func (id Identity) Revoked() ([]byte, error) { return ReadRevoked(id.revokedPath()) }

// ReadRevoked is Revoked for a file, which need not exist.
func ReadRevoked(path string) (serials []byte, _ error) {
	text, err := ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range strings.FieldsSeq(string(text)) {
		if serial, torn := hex.DecodeString(line); torn == nil && len(serial) == len(identity.Serial{}) {
			serials = append(serials, serial...)
		}
	}
	return serials, err
}

// KeyNotePath names the file in a folder that has a member's note of its published reading key.
func KeyNotePath(folder, member string) string {
	return filepath.Join(folder, member+".reading-key-note")
}

// KeyNote returns the one beside the certificate, or nil.
func (id Identity) KeyNote() ([]byte, error) {
	note, err := os.ReadFile(KeyNotePath(filepath.Dir(id.CertificatePath), id.Cluster.Member(id.Credential.Member).GetName()))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return note, err
}
