# The lab's processes, ports and cuts

**Status:** in use.

Fault tests kill and restart real processes, several labs run on one machine at once, and a test
runner may kill a lab at any moment. None of that may leave a process behind or fail another test.

**Children end with the lab.** Destructors do not run after kill -9, and a child cannot watch a pipe
while it is paused, or at all if it is PostgreSQL. So the kernel does it, with the parent-death
signal. That signal follows the parent *thread*, so one thread that never ends starts every child.
`setpriv` sets it, and drops root for PostgreSQL, without `unsafe` code. The lab is therefore Linux only.

**Ports are claimed by name.** Binding port 0 and passing the number on leaves a gap, as long as a
node is down, in which any outgoing connection can take it. The lab picks below the ephemeral range,
and holds an abstract Unix socket named after the port: a lock between labs that ends with its holder.

**Cuts are proxies.** Packet filters need root and cannot tell two loopback callers apart. A proxy can:
a peer connection opens with the caller's node epoch. A cut holds bytes and delivers them on healing.
It differs from a real one in two ways: `connect` still succeeds, and the kernel goes on acknowledging,
so TCP keep-alive and `TCP_USER_TIMEOUT` never fire. A node has to notice the silence by itself.
A dead node's proxy closes its port, so peers are refused as they would be without it.

**The store lands each effect at a random point of the request's latency,** on a task of its own.
Landing on arrival would let the first sender win every race; landing on reply would mean that an
object is never visible before its writer knows, and that a client who hangs up takes its PUT back.
