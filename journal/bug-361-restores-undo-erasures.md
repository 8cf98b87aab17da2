# Bug 361: restores bring back erased streams and revoked tokens

**How it showed.** The review of `72a49042` found four ways, none of which gives a warning. **All are open, and no fix has been tried.**

| What comes back | The cause | A way to fix it |
|---|---|---|
| A stream that was erased after the latest backup | A new cluster reads only the backups' logs. | Read the original's bucket if it is there, or make the operator say that it is not. |
| A deleted stream under an erasure that begins with `after` | Such a page [logs no prefix](bug-271-late-erasure-hides-newer-streams.md). | A mark is a hash, and cannot stand for a range. Refuse an `after` that no earlier page has given. |
| A copy that `--as` has made | Nothing links it to its original's name. | Link it as a restored fork is linked. An erasure of a spoiled original would then delete the recovered copy too. |
| A revoked token | Nothing carries revocations over. | Apply those of the latest backup. |

**The test** of the second is `an_erasure_that_begins_after_a_name_keeps_the_deleted_streams_behind_it_out_of_a_restore`, which is expected to fail.
