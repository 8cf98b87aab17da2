# Bugs that are open after the review of 0.4.0

None of these loses an acknowledged record, and no fix has been tried. [The known issues](../../docs/known-issues.md) say what to do meanwhile.
Each was shown on real programs. The causes come from reading the code.

Each test runs on the paused clock or on a pure function, and is expected to fail. It first passes the same case without the trigger.

| Bug | Found by | How it showed | Cause | Test |
|---|---|---|---|---|
| 670 | The review of `d26fb34c` | One tenant's 10,000 live views of a busy prefix stalled all views, and got the writer sealed. | `ViewHints::mark` does hints times views under one lock, and no tenant is charged. | None. It shows only in real CPU time, and the paused clock does not move for that. |
| 671 | The review of `d26fb34c` | One tenant's ordered listings took the pool for computing. A failover then took 22 s. | `Lister::in_turn` gives its turn back before the heads are decoded. | None. It shows only in real CPU time, and the paused clock does not move for that. |
| 673 | The review of `d26fb34c` | 14 connections took a node of 256 MiB to 786. | `open_change` charges nothing for a head. | `creates_that_wait_for_their_bodies_are_charged_for_their_heads` |
| 674 | The review of `d26fb34c` | Four responses of views with `last` took a node far past `--memory`. | `page_of_view` reserves 512 KiB, and gathers up to 16 MB. | `a_view_is_charged_for_the_last_records_that_it_gathers` |
| 675 | The review of `d26fb34c` | One tenant's batches stopped the others' appends for 8 s at a time. | Decoding overdraws the shared pool for requests, and the call then waits for room for its results. | `one_tenants_waiting_batches_do_not_overdraw_the_pool_for_requests` |
| 677 | The review of `d26fb34c` | A stalled owner got appends to healthy owners refused. | A tenant has one backlog for all owners. | `appends_that_wait_for_a_silent_owner_hold_up_none_to_a_healthy_owner` |
| 678 | The review of `d26fb34c` | A tenant's GETs got a fifth of their rate beside another's appends. | The door's queue and the scheduler share no budget. | None. It needs two tenants on a busy processor, and the port in memory has one tenant. |
| 679 | The review of `d26fb34c` | One gateway's connection used up `--connections`. | `CountedConnection::count_for` counts it again at each change of subject. | `a_connection_that_two_subjects_use_in_turns_counts_once_for_each` |
| 681 | The review of `d26fb34c` | A waiting upload stopped its connection for 8 s. | `Door::take_memory` stops reading, and chooses how long by the requests that are open at that moment. | `an_upload_that_waits_for_memory_holds_up_no_later_request_of_its_connection` |
| 682 | The review of `d26fb34c` | Tails that were behind starved the views of their response. | `WatchResponse::next_frame` always asks the tails first. | `a_view_gets_its_lines_while_the_tails_of_its_response_are_behind` |
| 683 | The review of `d26fb34c` | 21,000 expired streams ended a view of 50. | `PageBuilder::add` counts a head before it looks at its deadline. | `expired_streams_do_not_count_as_too_many_to_order` |
| 684 | The review of `d26fb34c` | A million deleted names made an ordered view seconds late. | `Lister::list` limits only the live streams. | None. The cost is real CPU time, and shows only with far more streams than a quick test can make. |
| 685 | The review of `d26fb34c` | SIGTERM reset a slow HTTP/2 reader after 2 s. | The door takes a response for delivered once the kernel has it. The client's next window update meets a closed socket. | `a_shutdown_lets_a_slow_http2_reader_finish_its_response`. It imitates the kernel's reset. |

## Bug 676 is gone

The same review found that a node with 3,000 idle tails refused patient appends after a stall of 3 s. The tails filled the pool beyond the backlog's share, so the door left sockets unread, and after a second it refused their changes.
That refusal was removed in `d4b3e73b`, which lets the owner judge a late change. Of 1,400 appends, 0.4.0 refused 399 in each of two runs, and this release none.
The test is `patient_appends_outlast_a_short_stall_beside_thousands_of_idle_tails`. It was written afterwards, and has not been run on the earlier code.
