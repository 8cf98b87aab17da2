# Bug 51: One valid record stalled Python's readers

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** After a number of 5,000 digits was appended, Python's feeds and workers gave nothing more, and no error.

**Cause.** `json.loads` refuses it, which the client took for a response that was cut short. The first line of each new response reset the patience, so it asked for ever.

**Fix.** If a line cannot be parsed, its records are parsed one by one, and one that Python refuses is given as an `UnparsedJson`. In all three clients a broken tail has
recovered only once it brings news or has answered for every stream, and a feed once its position moves.

**Tests.** `test_a_record_that_python_cannot_parse_holds_up_no_other`, and "a tail that only repeats itself ends within its patience" in the three clients.

**Cost.** A quiet tail of many streams now fails if one of them is unavailable for the whole patience. It used to ask again for ever.

**Attempts to break it.** 20,000 random lines, whose names, headers and records were full of quotes, brackets and `"records":[`, were each parsed correctly beside a number
that Python refuses. Each was also cut short at a random place, and gave `unknown`.
