package account

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"strings"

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
		_, State, _, _ uint8
		ID             socketID
		_              [12]byte
		UID, Inode     uint32
	}
)

// socketOf describes the client's end of a connection.
func socketOf(client, server netip.AddrPort) (answer, error) {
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
		return a, fmt.Errorf("asking the kernel who owns the client's socket: %w", err)
	// A closed socket is listed as root's, and in place of a missing one comes any listener on its port.
	// One that is still dialling has sent nothing, so it has only taken the client's place.
	case a.Inode == 0 || a.ID.DestinationPort != q.ID.DestinationPort || a.State == unix.BPF_TCP_SYN_SENT:
		return a, errGone
	}
	return a, nil
}

func check(_ context.Context, client, server netip.AddrPort) error {
	switch a, err := socketOf(client, server); {
	case err != nil:
		return err
	case standsForUnmapped(a.UID):
		return fmt.Errorf("the client shows as user %d, as does everyone outside this user namespace: run as another user", a.UID)
	case a.UID != 0 && int(a.UID) != os.Geteuid():
		return fmt.Errorf("the client is of user %d", a.UID)
	}
	return nil
}

// standsForUnmapped reports whether the kernel gives this id for users that have none in the
// process's namespace. See user_namespaces(7).
func standsForUnmapped(uid uint32) bool {
	overflow := uint32(65534) // the default, for where /proc/sys is hidden
	text, _ := os.ReadFile("/proc/sys/kernel/overflowuid")
	_, _ = fmt.Sscan(string(text), &overflow)
	if uid != overflow {
		return false
	}
	const everyUser = "0 0 4294967295"
	mapped, _ := os.ReadFile("/proc/self/uid_map")
	return strings.Join(strings.Fields(string(mapped)), " ") != everyUser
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
