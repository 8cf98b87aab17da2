"""The Debian package, which dpkg installs into a folder. These tests stand in for systemd."""

import re

from rig import PackageTest, released, run


def settings_in(file):
    return dict(re.findall(r"^(\w+)=(.*)$", file.read_text(), re.MULTILINE))


class Debian(PackageTest):
    def setUp(self):
        super().setUp()
        self.path("/var/lib/dpkg").mkdir(parents=True)
        self.dpkg("--install", released("*.deb"))
        self.unit_file = self.path("/lib/systemd/system/freshet.service")
        self.unit = settings_in(self.unit_file)
        self.settings = self.path(self.unit["EnvironmentFile"])
        self.freshet = self.path("/usr/bin/freshet")

    def path(self, absolute):
        return self.folder / absolute.lstrip("/")

    def dpkg(self, *arguments):
        flags = [f"--root={self.folder}", "--log=/dev/null", "--force-script-chrootless,depends"]
        env = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}
        run("unshare", "--map-root-user", "dpkg", *flags, *arguments, env=env)

    def configure(self, env):
        with self.settings.open("a") as file:
            file.writelines(f"{name}={value}\n" for name, value in env.items())

    def prepare(self, unit):
        """The unit's command, variables and folder."""
        self.path(f"/var/lib/{unit['StateDirectory']}").mkdir(exist_ok=True)
        program, *arguments = unit["ExecStart"].split()
        env = settings_in(self.path(unit["EnvironmentFile"]))
        return [self.path(program), *arguments], env, self.path(unit["WorkingDirectory"])

    def start_service(self):
        return self.start_node(*self.prepare(self.unit))

    def run_unit(self, name):
        command, env, cwd = self.prepare(settings_in(self.unit_file.with_stem(name)))
        run("timeout", "30", *command, env=env, cwd=cwd)

    def test_a_service_without_its_data_begins_no_cluster(self):
        self.configure(self.addresses())
        with self.assertRaisesRegex(ChildProcessError, "freshet init"):
            self.run_unit("freshet")

    def test_an_installation_makes_the_user_but_enables_and_exposes_nothing(self):
        self.assertRegex(
            self.path("/etc/passwd").read_text(), f"(?m)^{self.unit['User']}:.*nologin"
        )
        self.assertEqual(list(self.path("/etc").rglob("freshet.service")), [])
        self.assertEqual(settings_in(self.settings), {})
        self.assertEqual(self.settings.stat().st_mode & 0o077, 0)

    def test_every_variable_that_the_settings_suggest_exists(self):
        suggested = set(re.findall(r"FRESHET_\w+", self.settings.read_text()))
        known = set(re.findall(r"FRESHET_\w+", run(self.freshet, "serve", "--help")))
        self.assertIn("FRESHET_SQL", suggested)
        self.assertEqual(suggested - known, set())

    def test_systemd_finds_no_fault_in_the_unit(self):
        self.unit_file.with_name("sysinit.target").write_text("[Unit]\n")
        flags = [f"--root={self.folder}", "--recursive-errors=no"]
        run("systemd-analyze", "verify", *flags, *self.unit_file.parent.glob("*.service"))

    def test_an_upgrade_and_a_purge_lose_no_record(self):
        env = self.addresses()
        self.configure(env)
        self.run_unit("freshet-init")
        node = self.start_service()
        self.append_and_tail(self.freshet, env)

        # To dpkg, the same version again is an upgrade like any other.
        self.dpkg("--install", released("*.deb"))
        self.assertEqual(settings_in(self.settings), env)
        self.stop_node(node)
        node = self.start_service()
        self.assert_replays(self.freshet, env)
        self.stop_node(node)

        run("systemctl", f"--root={self.folder}", "enable", "freshet")
        self.dpkg("--purge", "freshet")
        self.assertEqual(list(self.path("/etc").rglob("freshet*")), [])
        self.assertFalse(self.freshet.exists())
        self.dpkg("--install", released("*.deb"))
        self.configure(env)
        self.start_service()
        self.assert_replays(self.freshet, env)
