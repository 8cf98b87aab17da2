# Bug 388: an earlier AI SDK showed resumed words twice

**Found by** the review of `72a49042`.

**How it showed.** With 6.0.100, which the peer range allowed, a resumed answer began twice.

**Cause.** That release ignores `resumeStreamIsReplay`.

**Fix.** The range begins at 6.0.357, which the tests use, and for version 7 at 7.1.30. The chat's tests were run once on 7.1.30. One failed, which expects the text of an invalid call in `rawInput`, where version 7 has it in `input`.

**Cost.** Applications must upgrade the SDK.

**Test.** "the lowest AI SDK that the package allows is the one that is tested". The script that found the bug shows no harm.

**An independent trial** of the first fix. Its script was not rerun. Four scripts about tools and resumes show no harm on 6.0.357 and on 7.1.30.
