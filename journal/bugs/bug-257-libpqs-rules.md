# Bug 257: set-ups that `psql` accepts failed

**How it showed.** Nine of 16 ordinary set-ups of PostgreSQL 15 stopped a node: `PGPASSWORD`, `sslmode=allow`, `gssencmode`, `verify-ca` by IP address,
a client certificate, a self-signed certificate, certificates of X.509 version 1, and a schema that an administrator had made for the role.

| Option | Why not |
|---|---|
| Link libpq | It brings its own I/O, and a C library that every installation would need. |
| `postgres-openssl` | It settles the certificates, but none of the options, and adds a second TLS library. |
| **Read the options here, and extend rustls's verifier** | Chosen. `x509-cert` parses, and `rustls-webpki` checks signatures. Both were dependencies already. |

Three rules are stricter than libpq's. Naming `sslrootcert` without an `sslmode` still means `verify-full`. The system's roots always check the name.
And beyond loopback a server must be verified, unless with `--allow-plaintext` ([bug 240](bug-240-plaintext-by-default.md)). A weak `sslmode` is raised there, and not
refused, so that a provider's URL with `require` and a public certificate works as it is.

**Test.** `a_node_accepts_the_certificates_that_psql_accepts` asks both `psql` and a node in 19 cases, of which 11 must fail.

**What is left.** Direct TLS sends the protocol's name, but needs PostgreSQL 17, and has not been run. Revocation lists, encrypted keys and GSSAPI are refused by name.

**An independent check.** 27 set-ups of modes, roots, names and variables were compared with `psql`, on loopback. None accepted a wrong root, a wrong name or plain text that it had ruled out.
A certificate of version 1 from an unknown root is refused as `UnsupportedCertVersion`, which hides the cause.
