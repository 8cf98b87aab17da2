# Bug 613: a name that had left DNS was used for ever

**Fixed.** **Found by** the review of `d26fb34c`.

The Rust and Python caches let a name's last answer stand in after any error of `getaddrinfo`. So a client went on sending its token and records to the address of a name that had been removed, whoever had that address by then.

The answer that a name has no address (`EAI_NONAME`, `EAI_NODATA`) now replaces the last one, and only a failure to get an answer leaves that in place.
Rust's standard library gives only the error's text, so `crates/names` uses the crate `dns-lookup`.

**The cost.** A name server that wrongly denies a name stops new connections to it, as it does every other program's. The first look-up after a denial has no answer to fall back on, and can be slow.

**The tests** are `no_address_stands_in_for_a_name_that_is_gone`, and `test_the_last_answer_stands_in_for_a_failure_but_not_for_a_name_that_is_gone` in Python.
