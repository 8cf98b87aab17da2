# Bug 390: no node started on a store that wants its ETags in quotes

**How it showed.** Found by the review of `72a49042`, with a proxy that gives Cloudflare R2's recorded answer: 400 for an `If-Match` without quotes. No node became ready.

**The cause.** Every `s3://` store got bare tags, because some releases of Ceph refuse every tag in quotes, with 412.

**The fix.** Tags go in quotes, as RFC 9110 demands. Until a bucket has accepted its first replacement, a refusal is followed by a HEAD. If the object still has that tag, the PUT is repeated
with the bare one. The form that succeeds first is kept for the life of the process. Both PUTs have the same condition, so the second allows nothing that the first did not.
A separate probe would have needed a key of its own in every bucket, an export's too.

**The tests** are in `crates/storage/tests/providers/tags.rs`, and fail without the fix. `a_node_appends_and_recovers_whichever_form_of_a_tag_its_store_wants` runs a node on the stand-in with each store's answer.
The review's script `no_append_on_r2.py` finds no harm. Neither R2 nor Ceph itself was run.

**The cost.** Before a process's first replacement in a bucket, a refused one takes a round trip more. That can be a standby's first fence, if it loses its race. On such a Ceph, the first replacements take two more.

**An independent trial** of the first fix. The reproducer passes. On real Ceph with two gateways, and on a stand-in that refuses quoted tags, three nodes lost nothing through pauses and a kill. The longest wait was 2.6 s. R2 itself was not run.
