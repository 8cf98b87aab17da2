# Bug 411: the manual named the wrong releases of MinIO

Found by the review of `72a49042`. stores.md said that releases up to January 2025 are refused. MinIO's issue 21526, of August 2025, shows `If-Match` passing for a missing key, which nodes test and refuse.
Its issue 21603, of late September 2025, shows conditions being ignored without a read quorum.

The page now cites both, and asks for a later release. MinIO itself was not run, and no code has changed.

**A later independent check.** Not tried. MinIO was not run.

**A later independent check.** A node refused a real MinIO of January 2025 for its conditional writes, as the page says. No later release was available.
