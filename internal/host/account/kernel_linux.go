package account

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// These follow linux/inet_diag.h. See sock_diag(7).
type (
	socketID struct {
		SourcePort, DestinationPort [2]byte // big-endian
		Source, Destination         [16]byte
		Interface                   uint32
		Cookie                      uint64
	}
	question struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		ID                     socketID
	}
	answer struct {
		unix.NlMsghdr
		_          [4]byte
		ID         socketID
		_          [12]byte
		UID, Inode uint32
	}
)

var errGone = errors.New("the client closed its socket before its owner was known")

func check(_ context.Context, client, server netip.AddrPort) error {
	q := question{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), ID: socketID{Cookie: ^uint64(0)}}
	q.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(q)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if client.Addr().Is4() {
		q.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(q.ID.SourcePort[:], client.Port())
	binary.BigEndian.PutUint16(q.ID.DestinationPort[:], server.Port())
	copy(q.ID.Source[:], client.Addr().AsSlice())
	copy(q.ID.Destination[:], server.Addr().AsSlice())

	a, err := ask(q)
	switch {
	case err != nil:
		return fmt.Errorf("asking the kernel who owns the client's socket: %w", err)
	// A closed socket is listed as root's, and in place of a missing one comes any listener on its port.
	case a.Inode == 0 || a.ID.DestinationPort != q.ID.DestinationPort:
		return errGone
	case a.UID != 0 && int(a.UID) != os.Geteuid():
		return fmt.Errorf("the client is of user %d", a.UID)
	}
	return nil
}

func ask(q question) (a answer, err error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return a, err
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer func() { _ = kernel.Close() }()
	if err := binary.Write(kernel, binary.NativeEndian, q); err != nil {
		return a, err
	}
	message := make([]byte, 1024)
	if _, err := kernel.Read(message); err != nil {
		return a, err
	}
	if _, err = binary.Decode(message, binary.NativeEndian, &a); err == nil && a.Type != unix.SOCK_DIAG_BY_FAMILY {
		err = unix.Errno(-int32(binary.NativeEndian.Uint32(message[unix.NLMSG_HDRLEN:])))
	}
	return a, err
}
