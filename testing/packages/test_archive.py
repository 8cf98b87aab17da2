"""The archive of the binary, and the checksums."""

from rig import GIT, RELEASE, ROOT, VERSION, PackageTest, needs_git, run


class Archive(PackageTest):
    def test_every_file_has_its_checksum(self):
        checked = run("sha256sum", "--check", "SHA256SUMS", cwd=RELEASE).splitlines()
        self.assertCountEqual(checked, [f"{file.name}: OK" for file in RELEASE.glob("freshet*")])
        self.assertEqual(len(checked), 5)

    def test_the_stripped_binary_appends_tails_and_replays(self):
        freshet, env = self.unpack_archive(), self.addresses()
        self.assertNotRegex(run("readelf", "--sections", freshet), r"\.symtab|\.debug_(info|line)")
        self.assertEqual((self.folder / "LICENSE").read_text(), (ROOT / "LICENSE").read_text())
        node = self.start_node([freshet], env)
        self.append_and_tail(freshet, env)
        self.stop_node(node)
        self.start_node([freshet], env)
        self.assert_replays(freshet, env)

    @needs_git
    def test_the_binary_names_its_release_and_a_commit(self):
        _, version, commit = run(self.unpack_archive(), "--version").split()
        self.assertEqual(version, VERSION)
        self.assertEqual(run("git", "cat-file", "-t", commit.strip("()"), cwd=ROOT), "commit\n")

    @needs_git
    def test_a_build_finds_its_own_commit_and_never_that_of_a_repository_around_it(self):
        script, sources = self.folder / "build-script", self.folder / "sources.tar"
        run("rustc", "--edition=2024", "-o", script, "crates/freshet/build.rs", cwd=ROOT)
        run("git", "archive", "--prefix=copy/", "-o", sources, "HEAD", "crates/freshet", cwd=ROOT)
        run("tar", "-xf", sources, cwd=self.folder)
        run("git", "init", cwd=self.folder)
        run(*GIT, "commit", "--allow-empty", "--message=Unrelated", cwd=self.folder)

        told = f"BUILT_FROM_COMMIT={run('git', 'rev-parse', 'HEAD', cwd=ROOT)[:8]}\n"
        checkout, copy = ROOT / "crates/freshet", self.folder / "copy/crates/freshet"
        self.assertIn(told, run(script, cwd=checkout))
        self.assertIn(told, run("env", "PATH=", script, cwd=copy))
        run("cp", checkout / "archived-commit", copy)
        self.assertIn("BUILT_FROM_COMMIT=unknown commit\n", run(script, cwd=copy))
