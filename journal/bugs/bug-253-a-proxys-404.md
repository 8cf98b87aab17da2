# Bug 253: a proxy's 404 passed for an absent object

**How it showed.** A proxy before a self-hosted store had no route for one second, and answered `404 page not found`. Every node took its claim for missing, and exited.
By reading, a recovery could have taken such an answer for the end of a WAL, and a deletion for done.

**Cause.** The status alone decided what an answer meant.

**Fix.** A 404 means "absent" only with `NoSuchKey`, `BlobNotFound`, or the code of a missing bucket, by which a deleted log bucket shows. Any other is a failure, and is retried.
The other answers that a proxy may give were gone through too:

| Answer | Before | Now |
|---|---|---|
| A plain 404 to a PUT with `If-Match`, or to a listing | A refused condition; a sign of a healthy store | A failure |
| A plain 404 to a HEAD, which never has a body | The store seemed to have no clock | A GET decides |
| 200 with a web page, as after a redirect to sign in | An object's bytes, an empty listing, or with an `ETag` a stored PUT | A failure |
| 200 to a PUT, with an `ETag` and a notice in text or JSON | A stored PUT | A failure |
| 200 with any other body | An object's bytes, or an empty listing | A failure, unless it has an object's tag or a listing's end |
| 403 | Told from an object's own by a GET of the claim | The same |
| 409 or 412 to a PUT | The caller reads the key | The same |

**Rejected.** A header such as `x-amz-request-id` would cover every answer at once, but not all stores with S3's API send one. A second look at the claim
after a pause would only have outlasted a shorter fault.

**The cost.** A store or proxy that strips the bodies of errors can no longer be used. `check-store` fails its first rule, and says why.

**The tests** are `no_answer_of_a_proxy_passes_for_the_stores`, with five answers to six requests of three providers, and `a_node_outlasts_the_404s_of_a_proxy_before_its_store`.

**An independent check** killed one of three nodes under load, while a proxy answered all requests itself for 4 s, and then three in ten. A plain 404, a web page, an empty 200 and JSON without a tag did no harm.
A notice in plain text with an `ETag` passed for a stored PUT, and three acknowledged records were lost without a sign. The answer to a PUT must now be empty or XML, and two more runs lost nothing.

## A notice in place of an object

Such a notice also passed for an object's bytes. The claim then did not match, so nodes exited. And since every later generation seemed to exist, a node could follow the chain of claims without end.

| Sign | Why it is not enough alone |
|---|---|
| The content type is not that of plain bytes | A store or a copying tool may give an object any type. |
| The body is text, which the front of no object is | Damage may take any form, and must be reported, not retried. |

A read fails if it shows both: `a_proxys_notice_with_a_tag_passes_for_no_object`. A notice may come as plain bytes too. So an unsound claim counts only once generation 0, which is never written, is absent:
`a_node_outlasts_a_notice_that_takes_the_place_of_every_claim`. Neither costs a healthy request anything. For other objects such a notice still counts as damage, which ends with the notice.
