# Bug 364: an expired AWS token reached the log and the status

**How it showed.** Found by the review of `72a49042`, with S3's recorded answer to expired credentials, which quotes the session token.

**The cause.** A store's error kept the whole body of its answer. So did the listing of old versions, which has a client of its own.

**The fix.** `errors::gist` keeps only the code and the message of an answer in XML or JSON, and nothing of any other body.

**The test** is `an_error_keeps_its_code_and_message_and_no_secret_that_the_answer_quotes`, for each provider and kind of request. It fails without the fix.
The review's script `log_holds_the_stores_session_token.py` finds no harm.

**The cost.** Of a proxy's error page, the log shows only the status.

**An independent trial** of the first fix. The reproducer passes. A token quoted in XML and HTML answers of nine statuses, and in an S3 Express session's error, never reached a backup command's output.
