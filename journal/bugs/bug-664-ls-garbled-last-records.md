# Bug 664: `ls --include last --json` corrupted binary records

**Found by** the review of `d26fb34c`.

**How it showed.** A binary record had U+FFFD in place of its bytes, and a JSON record was a string of its text.

**Cause.** Every last record was printed as text, and what was not UTF-8 was replaced.

**Fix.** `last` is a JSON stream's value, or another stream's text. Other bytes come as `last_base64`, and are escaped without `--json`.

**Cost.** A script that parses a JSON stream's `last` a second time must stop that.

**Test.** `a_listing_gives_each_last_record_whole`.
