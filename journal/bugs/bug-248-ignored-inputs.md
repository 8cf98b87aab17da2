# Bug 248: the server dropped parts of a request in silence

**How it showed.** `GET ?limit=2` gave all five records, and an append with a stale `If-Match` was stored. Going through every route found more:

| Request | What happened |
|---|---|
| `DELETE` with `If-Match`, `Freshet-If-Next` or a body such as `{"before": …}` | The whole stream was deleted. |
| `POST /v1/erase?prefix=` with a list of streams | The whole prefix was erased. |
| `POST` with `Stream-TTL` and no `Freshet-Create`; `PUT ?ttl=` | The stream never expired. |
| `PUT` with producer headers, `Stream-Seq` or `Freshet-If-Next`; `Idempotency-Key` | No check was made. |
| `GET ?from=`, `?ofset=`, `?until=`; a listing with `?prefx=` | Everything was returned. |
| A subscription or an acknowledgement with a misspelt field; an operator's order with a query | The defaults were used. |

**The fix.** `limit` works on catch-up reads and long-polls. For the rest, [each route states what it takes](../../crates/request/src/inputs.rs), and one check refuses whatever else shows that its sender expects an effect.

| Not chosen | Why |
|---|---|
| Refusing every unknown parameter, but for a list of cache busters | The conformance suite demands that `foo=bar` is ignored, and a cache buster may have any name, or be only a number. |
| Doing `If-Match` on an append | An ETag stands for one chunk of a read, and not for the stream's end. `Freshet-If-Next` does the job, and the refusal says so. |
| `limit` with SSE | An `EventSource` would reconnect at the limit, and get the rest. |
| Checking `Content-MD5` and `Content-Digest`, or refusing `Range` | Signing proxies and media elements add them unasked, and a 200 tells that a range was ignored. |

**What failed.** The first version refused two inputs that ask for nothing more than is done. `y-durable-streams` reads a snapshot with `Stream-Offset: -1`, and a worker may send a webhook's whole body back as its callback. Both are accepted again.

**The tests** are `no_part_of_a_request_is_dropped_in_silence`, `the_other_routes_refuse_what_they_would_not_do` and `a_read_with_a_limit_gives_so_many_records_and_says_where_to_go_on`. All fail on `67822936`.

**The cost** is one pass over a request's header names, with no allocation, and has not been timed. The owner still reads a whole chunk for a read with a `limit`.

**What is left.** A parameter whose name is in neither list is still ignored, as the protocol demands.

**An independent check** found four more, which are now refused:

- TypeScript dropped an unknown option, such as `ttl` or `limit`, and sent `NaN` and invalid dates as `null`. So a stream that was to expire never did. Python refused unknown options already.
- `s3:/bucket`, which is what tidying a path makes of a URL, was a local folder to `--store`, `--backups` and `export --to`.
- `restore --prefix` dropped `--sql` and `--store`, and went to the default server. Without `--prefix` it dropped `--server`. A line that names both destinations still works.
- `feed --once` dropped `--worker`.

The tests are in `testing/e2e/tests/cli/inputs.rs` and `clients/typescript/test/options.test.js`.

**A check against `67822936`** sent each of the 55 parameters and headers in that release's OpenAPI document to both servers, and ran 19 commands of its command line on both. The commands ended alike.
Only inputs that had no effect are newly refused: an expiry or a retention on an append without `Freshet-Create`, and `Last-Event-ID` without `live=sse`.
