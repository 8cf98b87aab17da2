# First use

We tried a fresh clone with only the README and the pages that it links: curl, every command in pipes,
forks, listing, retention, numbered records, compression, OpenAPI, tokens, TLS, `EventSource` in
Chromium, the console, the metrics, `freshet-lab up` with a node killed, and the chat. Nothing that was
stored was lost, and `append` and `tail` went through a `kill -9` with each record once. What got in the
way was mostly words.

| What got in the way | What was done |
|---|---|
| **A plain `EventSource` showed every record again** after it reconnected, as it must about once a minute. Only a comment in the chat said so. | Events have an `id`, with which it [resumes by itself](../decisions/event-ids.md). |
| A numbered record was `seq`, `timestamp_ms` and `json` over HTTP, but `number`, `time` and `value` on the command line. | Both use the first. |
| No page showed how to create, close or delete with curl, or that a read may come in parts. | The protocol's page begins with that. |
| The certificate that `openssl req -x509` makes by default is refused as `CaUsedAsEndEntity`, though curl takes it. | [Security](../../docs/security.md#tls) has a command that works. |
| On a node with TLS, the default `http://` gave "http2 error; start one with `freshet serve`". | It says to give an `https://` URL. |
| `cargo run --release` took 5 minutes on 16 busy cores, and said nothing for the last three. | The README warns of the silence. |
| The README promised that its `curl` tails "until Ctrl-C". It ends after about a minute. | Corrected. |
| With the README's own token, `freshet ls` and the console asked for one for names that begin with `""`. | They suggest a prefix. |
| Without a token, the command line said to send an `Authorization` header. | It says to set `FRESHET_TOKEN`. |
| The README did not say where tokens can be made, that they last an hour, or how to name a cluster. | It does. |
| After `freshet-lab up`, `freshet` found no node, since the ports are random. And its "Node 0" was node 2 in `cluster status`. | It prints two `export` lines, and names a dead node by its URL. |
| `/`, `/health` and `/metrics` on the clients' port did not mention the admin port, whose own 404 was empty. The log did not mention the console. | Each port points to the other, and the log to the console. |
| `freshet --server URL ls` suggested `--store`, and `append NAME hello` did not hint at a pipe. | Both say what to type. |
| `cat`, `list`, `delete` and `tail -f` were refused. | They work. |
| A URL, `/chats/42` or `chats/` as a name got a remark about `..` segments. `ls 'chats/*'` printed nothing. | Each has advice of its own. |
| `create --expires-at` with a past time reported a stream that did not exist. | The command line refuses it. |

## Left as it is

- `freshet info` does not say that a stream is a fork, so nothing shows which fork keeps a deleted
  source's name.
- One node that is restarted is node 1, 3, 11, 17, ... [The command line's page](../../docs/cli.md) now says
  that the number changes.
