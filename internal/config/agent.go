package config

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

// agentPatience leaves time to touch a token, or to type its PIN.
const agentPatience = time.Minute

// agentKey is an Ed25519 key that an SSH agent holds. Such an agent signs a message as it is.
type agentKey struct {
	listed ssh.PublicKey
	public ed25519.PublicKey
}

// parseAgentKey returns nil unless the text has a public key as ssh-add -L prints it.
func parseAgentKey(text []byte) (*agentKey, error) {
	listed, _, _, _, _ := ssh.ParseAuthorizedKey(text)
	if listed == nil {
		return nil, nil
	}
	// A FIDO key, sk-ssh-ed25519, is one too, but signs something other than the message.
	if listed.Type() != ssh.KeyAlgoED25519 {
		return nil, fmt.Errorf("an SSH key must be of type %s, not %s", ssh.KeyAlgoED25519, listed.Type())
	}
	return &agentKey{listed, listed.(ssh.CryptoPublicKey).CryptoPublicKey().(ed25519.PublicKey)}, nil
}

func (k *agentKey) Public() crypto.PublicKey { return k.public }

func (k *agentKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) (signature []byte, err error) {
	err = k.use(func(holder agent.Agent) error {
		signed, err := holder.Sign(k.listed, message)
		if err != nil {
			return err
		}
		signature = signed.Blob
		return k.listed.Verify(message, signed)
	})
	return signature, err
}

// use connects anew each time, so the agent may be restarted.
func (k *agentKey) use(do func(agent.Agent) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("key %s in the SSH agent: %w", ssh.FingerprintSHA256(k.listed), err)
		}
	}()
	socket := os.Getenv("SSH_AUTH_SOCK")
	if socket == "" {
		return errors.New("SSH_AUTH_SOCK is not set")
	}
	conn, err := net.Dial("unix", socket)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	if err := conn.SetDeadline(time.Now().Add(agentPatience)); err != nil {
		return err
	}
	holder := agent.NewClient(conn)
	held, err := holder.List()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(held, func(other *agent.Key) bool { return bytes.Equal(other.Blob, k.listed.Marshal()) }) {
		return errors.New("the agent does not hold it: run ssh-add")
	}
	return do(holder)
}

// check fails unless the agent holds the key now.
func (k *agentKey) check() error { return k.use(func(agent.Agent) error { return nil }) }

// referToAgent writes a key file that stands for the key whose public half is in another file.
func referToAgent(path, publicFile string) (crypto.Signer, error) {
	text, err := ReadText(publicFile)
	if err != nil {
		return nil, err
	}
	key, err := parseAgentKey(text)
	if err == nil && (key == nil || bytes.Contains(bytes.TrimSpace(text), []byte("\n"))) {
		err = errors.New("it must hold one public key, as a line that ssh-add -L prints")
	}
	if err == nil {
		err = key.check()
	}
	if err != nil {
		return nil, in(publicFile, err)
	}
	return key, Create(path, ssh.MarshalAuthorizedKey(key.listed), Secret)
}
