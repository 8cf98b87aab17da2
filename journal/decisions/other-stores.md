# Other stores, and their contract

**Status:** in use.

Freshet ran only on S3's API. Tests of what it needs from a store were scattered over three crates, each for one store, and a
user could run none. A node tested conditional writes once, when it joined, although a bucket can lose them later.

## Checksums on uploads

`object_store` has clients for Google Cloud Storage and Azure, but sends a checksum only to S3, and has no setting for a
header on one request. A WAL object that is damaged on its way would be acknowledged.

| Option | |
|---|---|
| No checksum, and trust TLS | Breaks the design's rule. Damage in a proxy or in memory would be found only by a recovery. |
| Compare the ETag of the answer | The damaged object is already stored, in a slot whose bytes must never change. Azure's ETag is no digest. |
| **A layer in the HTTP client** | Chosen. With an Azure account key it must sign the request again. |

Google gets CRC32C. Azure gets MD5, although its CRC64 is cheaper, because Azurite 3.35 verifies only MD5, and a wrong guess at
the other's byte order would fail every upload. The CPU that MD5 costs a node was not measured. The same layer can flip a bit after
the checksum is made, which is how `check-store` learns whether a store verifies it.

Reading the clients also showed that Azure answers 409 to a GET of an archived object. That was mapped to "exists", which a read
retries like an outage. Only a PUT's conflict means that now.

## No emulator for Google Cloud Storage

`object_store` writes through the XML API, with `x-goog-if-generation-match: 0`.

| Emulator, from PyPI | |
|---|---|
| `fake-gcs-server` 1.54 | Answers such a PUT with 400, `invalid uploadType`. |
| `gcp-storage-emulator` 2026.7.19 | By its source, takes the PUT, never reads that header, and has no XML listing. |

So the stand-in store translates Google's two headers into S3's. That tests our side against our own reading of the
documentation, and no more. Google's batch delete is not run at all.

## The test that nodes repeat

| Option | Requests each time | |
|---|---|---|
| Overwrite the node's progress marker, as a join did | 1 PUT | A bad store destroys the marker's contents. A sweep may delete the marker, which then looks overwritten. |
| Write the bucket's claim again | 1 PUT | Every node has the same key, and Google takes one write a second to it. |
| A new key, written twice and deleted | 2 PUTs, 1 DELETE | A crash leaves garbage, and the second PUT is always throttled on Google. |
| **An empty object for each node, never deleted** | 1 PUT, and 2 at a join | Chosen. At most 1,024 objects. |

It runs every 10 s, and only while the WAL grows, so it adds 0.2% to a busy node's PUTs and nothing to an idle one's. That
leaves a hole: a live node that is sealed within 10 s of the change is not fenced. A test before each recovery's fences would
close most of it, for one more round trip in every failover. It was not built.

## The contract's tests

`crates/storage/tests/contract.rs` has seventeen defective stores, and demands that each breaks exactly its own rules. The racers
have different sizes, to catch a store that tests the condition before the body has arrived.

At first the 32 races ran one after another. On SeaweedFS that took 74 s, against 4 s for all the other tests: it answers
rightly, but a contended key takes it over 2 s. Now 16 run at once. The machine was shared and busy.

## Ceph

Debian's Ceph 16.2.15 was run once by hand, with one monitor, one OSD in memory and one gateway.

| Bucket | `freshet check-store` |
|---|---|
| Plain | Fails checksums. Ceph ignores CRC64NVME, and Freshet then signs no payload either, so nothing protects an upload. |
| The same with `AWS_CHECKSUM_ALGORITHM=sha256`, as the advice says | Passes |
| Versioning enabled | Fails conditional writes and races: all 8 writers of a race won. |
| Versioning suspended again | Passes. An object written under versioning was also refused a second write. |

A node that was taking two appends a second exited 6 s after versioning was enabled.

## Azurite

Release 3.37 needs Node.js 22, and installs 349 MB in 37 s. Release 3.35 runs on Node.js 20, and installs 186 MB in 17 s, beside
the other installations. Tests reach it with an account, a key and an endpoint, since `object_store`'s mode for emulators
lists in another way than production would. It ignores the key to start a listing from, so that parameter is untested.
With three nodes at 1,000 appends/s, a stream was away for at most 1.7 s after a kill, and 2.8 s in a pause, in one run of each.
