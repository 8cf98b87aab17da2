# Bug 391: records went to another endpoint or bucket than the settings named

**How it showed.** Found by the review of `72a49042`. A node ignored the endpoint in its profile's `services` section. And with an endpoint and `AWS_VIRTUAL_HOSTED_STYLE_REQUEST`, a backup landed in the cluster's own bucket.

**The causes.** Only the SDK's endpoint for all services was read. And in that style, `object_store` takes the endpoint for the bucket's whole URL.

**The fix.** The SDK is asked for S3's endpoint. The bucket's name goes in front of the endpoint's host, unless that begins with it already, and into the path if the host is an IP address.

**The tests** are `a_profiles_endpoint_for_s3_comes_before_its_general_one` and `a_request_names_its_bucket_in_the_virtual_hosted_style_too`. The review's script `profile_endpoint_of_s3_is_ignored.py` finds no harm.

**The cost.** A cluster whose data is at the ignored place is refused, for lack of its claim, until the settings name that place.

**A later independent check.** A backup followed its profile's endpoint for S3, and not the general one. The virtual-hosted style at an IP address kept the bucket's name. Host names were not tried.
