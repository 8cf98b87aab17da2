# Bug 312: nginx's error log holds readers' tokens

**Found by** the review of `72a49042`. A node was killed behind `deploy/nginx.conf`, and the tokens of its `EventSource` readers were in nginx's error log.

**The cause.** The file turned off only the access log. nginx adds the request line and the upstream's URL to every message about a request, and that format cannot be changed.

**The fix** sends the server's error log to `/dev/null`. A higher level would not do: "worker_connections are not enough" is an alert, and has the request too.

**The cost** is that operators lose those messages. The file defines a format for the access log that has each upstream's status and no query.

**HAProxy** needed no change. Its file has no `log`, and its frontend is in `mode tcp`, so even `option httplog` logs no URL.

**The tests** are the last two of `testing/clients/balancers.test.js`. The one of nginx fails without the fix. The review's script `nginx_logs_tokens.py` gives 0.

**An independent trial** of the first fix. The script gives 0: no token is in nginx's log.
