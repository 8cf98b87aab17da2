# Bug 410: with an endpoint, S3 Express got path-style requests

**How it showed.** Found by the review of `72a49042`, by reading. With `AWS_ENDPOINT_URL`, a directory bucket was addressed as a path at that endpoint. AWS serves one only under a host of its own, in its zone.

**The fix.** `endpoints::bucket_url` decides each bucket's URL. At an endpoint of AWS's, a directory bucket gets its zonal host. Any other endpoint is a proxy or another store, and is used as given.

**The test** is `a_directory_bucket_at_aws_is_reached_in_its_zone`, of the new function. S3 Express itself was not run.

**A later independent check.** Read only, since a trial would need AWS's own hosts.

**A later independent check.** Three directory buckets at a local endpoint with a host name took appends, and kept them through a kill. AWS's zonal hosts, which the fix changes, could not be tried.
