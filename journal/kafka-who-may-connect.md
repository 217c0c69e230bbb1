# Who may use a gateway without TLS

Any account on the machine could connect to loopback and act as the member, though it could not read the key. Programs of the gateway's own user had to go on working with no new
setting, which rules out a SASL secret, and Kafka clients cannot dial a Unix socket.

On Linux, `sock_diag` looks up one socket by its addresses and gives its owner. `/proc/net/tcp` has the same facts, but would be read whole for each connection, and kafka-go
opens one for each lane.

The answer has two traps. A socket that its program has closed can be listed as root's, so a stranger could write a batch with `acks=0` and hang up before the look-up. And if the
socket is gone, the kernel answers with any listener on its port. So an answer with no inode, or another peer, is a refusal. The price is that the gateway's own user cannot write and
hang up without waiting for one answer, which every client that was tried does when it asks for the API versions.

macOS has no such call that I could test. Refusing all plain connections there would break its users, so it runs `lsof`, limited to the user's own processes, and refuses unless the
client's end is listed. That code is tested with Debian's `lsof`, and has not run on a Mac.

Two more traps showed later. The look-up goes by addresses, and a stranger can send a batch and reset, which frees them while the batch can still be read. If the owner then connects from that port,
the answer is about the wrong socket. So the accepted socket must still have a peer after the look-up, which `getpeername` tells on both systems, and the socket that was found must not be still dialling.
Demanding the state ESTABLISHED would do too, but would turn away a client that has only finished writing.

In a user namespace the kernel gives the overflow id, 65534, for every user that it cannot map, so a gateway that ran under that id admitted them all. The id is now refused unless the namespace maps
every user. Refusing it everywhere would break containers that run as `nobody` without a namespace, where it means just one user.
