# Bug 6505: one node's certificate stopped the Python client

**Fixed.** 0.3.0 has it. A machine joined by its address, which the certificate could not name. A Python client that began at that node raised `SSLCertVerificationError` for every call, with four healthy nodes on its list.

**Cause.** The client took one node's fault for the cluster's, and raised before it moved on.

**Fix.** It goes on to the next node, and raises only once every node has given that error. A node that does not know the token may be of another world too, so Python and TypeScript ask up to three before they say `denied`.
With the authority from a cluster file, Python, TypeScript and the command line also accept the name `node.lanternfall`, as the Rust client does. Otherwise a world whose founders had all gone would serve no HTTPS client.
They try the host's own name first, so a proxy that routes by that name still works.

**Tests.** All of `fleet.test.js`.
