"""Each client, from its package and from a git URL, runs the example in its own README."""

import re
import sys

from rig import GIT, ROOT, PackageTest, released, run


class Clients(PackageTest):
    def git_url_and_commit(self):
        """A new repository of the clients. The checkout may be shallow, which pip cannot clone."""
        repository = self.folder / "freshet.git"
        run("git", "init", "--bare", "--initial-branch=main", repository)
        git = [*GIT, f"--git-dir={repository}", "--work-tree=."]
        run(*git, "add", "clients", cwd=ROOT)
        run(*git, "commit", "--message=Clients", cwd=ROOT)
        return f"git+{repository.as_uri()}", run(*git, "rev-parse", "HEAD").strip()

    def check_installation(self, licence, readme, interpreter):
        self.assertEqual(licence.read_text(), (ROOT / "LICENSE").read_text())
        env = self.addresses()
        self.start_node([self.unpack_archive()], env)
        example = re.search(r"```\w+\n(.*?)```", readme.read_text(), re.DOTALL)[1]
        example = example.replace("http://127.0.0.1:4437", env["FRESHET_SERVER"])
        self.assertIn(env["FRESHET_SERVER"], example)
        printed = run(*interpreter, example, cwd=self.folder / "project")
        self.assertEqual(printed, "read 0 hello\ntail 0 hello\ntail 1 bye\n")

    def check_npm(self, source):
        project = self.folder / "project"
        run("npm", "install", "--no-audit", "--prefer-offline", "--prefix", project, source)
        package = project / "node_modules/freshet-client"
        self.assertTrue((package / "dist/index.d.ts").exists())
        node = ["node", "--input-type=module", "--eval"]
        self.check_installation(package / "LICENSE", package / "README.md", node)

    def check_pip(self, source):
        project = self.folder / "project"
        run(sys.executable, "-m", "pip", "install", "--no-compile", "--target", project, source)
        self.assertTrue((project / "freshet/py.typed").exists())
        (about,) = project.glob("freshet_client-*.dist-info")
        python = [sys.executable, "-S", "-c"]
        self.check_installation(about / "licenses/LICENSE", about / "METADATA", python)

    def test_the_npm_package_appends_tails_and_replays(self):
        self.check_npm(released("freshet-client-*.tgz"))

    def test_the_wheel_appends_tails_and_replays(self):
        self.check_pip(released("*.whl"))

    def test_npm_installs_the_client_from_a_git_url(self):
        if [int(part) for part in run("npm", "--version").split(".")[:2]] < [11, 19]:
            self.skipTest("this npm may ignore the folder in a git URL")
        url, commit = self.git_url_and_commit()
        self.check_npm(f"{url}#{commit}::path:clients/typescript")

    def test_pip_installs_the_client_from_a_git_url(self):
        url, _ = self.git_url_and_commit()
        self.check_pip(f"{url}#subdirectory=clients/python")
