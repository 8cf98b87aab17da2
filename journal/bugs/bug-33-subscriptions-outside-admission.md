# Bug 33: subscriptions were outside admission

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Ten subscriptions whose workers were away made all other reads get 429. Two hundred with a costly pattern made other
tenants' appends time out. And one tenant could race to more than all 256 places.

**The causes and their fixes.**

| Cause | Fix |
|---|---|
| A feed fetches a page ahead, which stayed in the pool for responses while the dispatcher waited. | The dispatcher pauses its feed before any wait, which drops that page. The changes that wait for room are charged to the pool, which may evict them. They are then read again from the saved position. |
| A state, and the webhook that is made of it, were charged to no pool. 192 large ones took 115 MiB. | Each step reserves their memory first, and keeps it while its webhook is open. After 10 s the pool may evict a large one, which then fails. An idle dispatcher keeps only the configuration. |
| A whole page was matched in one poll, outside the scheduler. | Matching pays for its worst case, a millisecond at a time. So does each step. |
| Counting and creating were not atomic, and the limit was not by tenant. | A subscription is stored, then counted, and deleted if there is no room. A tenant may hold three for each free place. Its slot is part of the stream's type, so one listing gives both counts. |

A compare-and-swap on a counter would have refused most of a hundred PUTs that arrive together.

**Its cost.** A second listing at each creation, and a page that is fetched twice for each wake. An eviction may repeat wakes. One tenant gets
192 subscriptions, and not 256. On a small node, a tenant whose large webhooks go unanswered delays its own other subscriptions.

**The tests** are in `testing/e2e/tests/security/subscription_shares.rs`.

**Attempts to break it.** The fix had a bug of its own. Near the limit, a second PUT of an ID could find no room before the first's dispatcher
had saved the state, and then deleted a subscription that had got its 201. That happened over 30 times in 60 races. Now both admitting and
withdrawing are a compare-and-swap on the state:
`of_requests_that_race_for_the_last_places_none_deletes_what_another_has_created`. The 201 now waits for that save. A node that fails
while it withdraws one leaves a closed stream, and a PUT of that ID gets 409 until it is deleted.

236 unanswered webhooks, each just too small to be evicted, did not delay another tenant's wake at `--memory 160MiB`. The test that attacks
every pool now has subscriptions and a group's commits too.
