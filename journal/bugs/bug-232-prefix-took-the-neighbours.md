# Bug 232: the erasure of a prefix took its neighbours

**How it showed.** With users 0 to 99, `freshet erase --prefix users/4` deleted eleven users' streams, and exited with 0. As a token's scope, the same words cover one user.

| Option | |
|---|---|
| Match whole segments, and pass over the rest | A script that erases `user-4-` would be told that it is done, with every record still there. |
| Demand a final `/` | It needs no look at the names, but breaks every script that gives `users/<uuid>`, which does no harm. |
| **Refuse a prefix that ends inside a segment of a stored name** | Whatever succeeds does just what it did before. |

`users/42` sorts after all of `users/4/`, so it may be on a later page. If there is one, the first request also lists from the end of that folder. A prefix that ends in `/`, or has one page, costs nothing more.
Each page checks its own names too, so a neighbour that is created meanwhile is never erased.

`restore --overwrite` looks through the backup's names before it writes its note, and through their new names under `--as`. Without `--overwrite` it destroys nothing, and takes any prefix.

**The tests** are `a_prefix_that_ends_inside_a_segment_erases_nothing`, `a_neighbour_on_any_page_stops_the_erasure_of_a_prefix_before_it_begins` and `an_overwrite_of_a_prefix_that_ends_inside_a_segment_replaces_nothing`.

**An independent check.** `u/4` beside `u/40/a` got 409, and logged no erasure. No token could erase a prefix wider than its scope, nor give one as `planned`.
