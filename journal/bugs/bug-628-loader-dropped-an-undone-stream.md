# Bug 628: the cookbook's loader discarded an undone stream for good

**Found by** the review of `d26fb34c`.

**How it showed.** After `freshet undelete`, the warehouse had none of the records, and got no later one.

**Cause.** Its tombstone was by ID, and nothing lifted it.

**Fix.** At a deletion, or a change of a stream that it does not hold as live, the loader asks the cluster which stream has the name. So a late batch can neither bring a stream back nor delete it again.

**Cost.** An inspection for each deletion and undo.

**Test.** `testing/clients/lives.test.js` runs the example's own `load`.
