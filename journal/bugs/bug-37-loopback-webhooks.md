# Bug 37: a webhook could run an admin command

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** On a node that listened only on loopback, a client named the admin port as its webhook, and so changed the node's weight.

**The cause.** The node took listening on loopback for a sign of development. A production node behind a proxy on its own machine does the same.

**The fix.** Webhooks go to loopback only with `--allow-loopback-webhooks`. **Its cost** is that flag, for those who develop with webhooks.

**The test** is `a_node_that_listens_only_on_loopback_sends_no_webhook_there_unless_it_is_told_to`.

**Attempts to break it.** Only the code was read. The URL is checked again at each delivery, so the flag also holds for older subscriptions.
