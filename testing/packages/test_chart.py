"""What the Helm chart renders, and whether real nodes run with it. These tests stand in for the kubelet."""

import json
import re

import kubernetes_validate
import yaml
from rig import VERSION, PackageTest, answers, released, run

KUBERNETES = "1.35"
ZONE = "topology.kubernetes.io/zone"
REQUIRED = {"image": {"repository": "registry.example/freshet"}, "store": "s3://bucket/prefix"}
LOCAL_DATA = {"FRESHET_SQL": "sqlite:db", "FRESHET_STORE": "bucket"}
WITHOUT_SECURITY = {
    "tlsSecret": "",
    "authConfigMap": "",
    "env": {"FRESHET_ALLOW_PLAINTEXT": True, "FRESHET_ALLOW_ANONYMOUS": True},
}
EVERYTHING = {
    "image": {"repository": "freshet", "tag": "mine", "pullSecrets": ["registry"]},
    "logStores": ["s3://a", "s3://b", "s3://c"],
    "env": {"FRESHET_WRITER_LOAD": 1000000, "FRESHET_WEIGHT": 0, "FRESHET_LOG_FORMAT": "text"},
    "zones": ["1", "2"],
    "service": {"type": "LoadBalancer", "annotations": {"a": "b"}},
    "serviceAccount": {"annotations": {"a": "b"}},
    "podAnnotations": {"a": "b"},
    "podLabels": {"a": "true"},
    "nodeSelector": {"pool": "streams"},
    "tolerations": [{"key": "pool", "operator": "Exists"}],
    "priorityClassName": "high",
}


def render(*more, **values):
    """The objects by their kind, once each has passed the schemas of Kubernetes."""
    flags = ["--namespace=streams", f"--kube-version={KUBERNETES}.0", "--values=-", *more]
    chart = released(f"freshet-{VERSION}.tgz")
    text = run("helm", "template", "freshet", chart, *flags, input=json.dumps(REQUIRED | values))
    kinds = {}
    for resource in filter(None, yaml.safe_load_all(text)):
        kubernetes_validate.validate(resource, KUBERNETES, strict=True)
        kinds.setdefault(resource["kind"], []).append(resource)
    return kinds


def pod_of(deployment):
    return deployment["spec"]["template"]["spec"]


def variables_of(deployment):
    """The container's variables, as the kubelet would resolve them."""
    fields = {"status.podIP": "127.0.0.1", f"metadata.labels['{ZONE}']": "the-machines-zone"}
    env = {}
    for entry in pod_of(deployment)["containers"][0]["env"]:
        assert entry["name"] not in env, entry
        if "value" in entry:
            env[entry["name"]] = re.sub(r"\$\((\w+)\)", lambda it: env[it[1]], entry["value"])
        else:
            env[entry["name"]] = fields[entry["valueFrom"]["fieldRef"]["fieldPath"]]
    return env


def selects(selector, deployment):
    return selector.items() <= deployment["spec"]["template"]["metadata"]["labels"].items()


class Rendering(PackageTest):
    def test_by_default_one_deployment_of_this_release_is_spread_over_the_zones(self):
        (deployment,) = render()["Deployment"]
        pod = pod_of(deployment)
        self.assertEqual(pod["containers"][0]["image"], f"registry.example/freshet:{VERSION}")
        self.assertIn(ZONE, [it["topologyKey"] for it in pod["topologySpreadConstraints"]])
        self.assertEqual(variables_of(deployment)["FRESHET_ZONE"], "the-machines-zone")

    def test_each_named_zone_has_its_own_nodes_and_its_share_of_the_scale(self):
        kinds = render(zones=["a", "b", "c"], autoscaling={"minNodes": 4, "maxNodes": 30})
        deployments, scalers = kinds["Deployment"], kinds["HorizontalPodAutoscaler"]
        for zone, deployment, scaler in zip("abc", deployments, scalers, strict=True):
            self.assertEqual(pod_of(deployment)["nodeSelector"], {ZONE: zone})
            self.assertEqual(variables_of(deployment)["FRESHET_ZONE"], zone)
            selector = deployment["spec"]["selector"]["matchLabels"]
            self.assertEqual([it for it in deployments if selects(selector, it)], [deployment])
            self.assertNotIn("replicas", deployment["spec"])
            scale = scaler["spec"]
            self.assertEqual(scale["scaleTargetRef"]["name"], deployment["metadata"]["name"])
            self.assertEqual((scale["minReplicas"], scale["maxReplicas"]), (2, 10))

    def test_one_budget_and_both_services_cover_every_zone(self):
        kinds = render(**EVERYTHING)
        (budget,), (clients, nodes) = kinds["PodDisruptionBudget"], kinds["Service"]
        self.assertEqual(budget["spec"]["maxUnavailable"], 1)
        selectors = [it["spec"]["selector"] for it in (clients, nodes)]
        for selector in [*selectors, budget["spec"]["selector"]["matchLabels"]]:
            self.assertEqual([selects(selector, it) for it in kinds["Deployment"]], [True, True])

    def test_an_update_adds_a_node_first_and_leaves_the_old_one_time_to_hand_over(self):
        (deployment,) = render()["Deployment"]
        update, pod = deployment["spec"]["strategy"]["rollingUpdate"], pod_of(deployment)
        self.assertEqual(update, {"maxSurge": 1, "maxUnavailable": 0})
        pause_s = variables_of(deployment)["FRESHET_STOP_DELAY"].removesuffix("s")
        longest_stop_s = 38
        self.assertGreater(pod["terminationGracePeriodSeconds"], int(pause_s) + longest_stop_s)

    def test_only_the_installation_may_create_a_cluster(self):
        kinds = render(**EVERYTHING)
        (job,) = kinds["Job"]
        self.assertFalse(any(selects(it["spec"]["selector"], job) for it in kinds["Service"]))
        self.assertEqual(variables_of(kinds["Deployment"][0])["FRESHET_MUST_EXIST"], "true")
        self.assertNotIn("Job", render("--is-upgrade"))

    def test_given_variables_replace_the_charts_and_keep_their_digits(self):
        env = variables_of(render(**EVERYTHING)["Deployment"][0])
        self.assertEqual([env[name] for name in EVERYTHING["env"]], ["1000000", "0", "text"])
        known = re.findall(r"FRESHET_\w+", run(self.unpack_archive(), "serve", "--help"))
        self.assertEqual(set(env) - set(known), {"POD_IP"})

    def test_wrong_or_unsafe_values_are_refused_by_name(self):
        for name, wrong in [
            ("store", ""),
            ("store", "/a/directory"),
            ("image", {"repository": ""}),
            ("tlsSecret", ""),
            ("authConfigMap", ""),
            ("logStores", ["s3://a", "s3://b"]),
            ("zones", ["a", "a"]),
            ("autoscaling", {"minNodes": 5, "maxNodes": 4}),
            ("replicas", 3),
        ]:
            with self.subTest(name), self.assertRaisesRegex(ChildProcessError, name):
                render(**{name: wrong})


class RealNodes(PackageTest):
    def setUp(self):
        super().setUp()
        self.freshet = self.unpack_archive()
        (job,) = render()["Job"]
        (container,) = pod_of(job)["containers"]
        run(self.freshet, *container["args"], env=variables_of(job) | LOCAL_DATA, cwd=self.folder)

    def make_secrets(self):
        """Makes a folder for each Secret and ConfigMap, and returns a client's variables."""
        auth, tls = self.folder / "freshet-auth", self.folder / "freshet-tls"
        run("mkdir", auth, tls)
        run(self.freshet, "key", "new", cwd=auth)
        certify = """openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes
            -keyout tls.key -out tls.crt -subj /CN=freshet -addext basicConstraints=CA:FALSE
            -addext subjectAltName=DNS:freshet.streams.svc,DNS:localhost"""
        run(*certify.split(), cwd=tls)
        run("cp", "tls.crt", "ca.crt", cwd=tls)
        token = run(self.freshet, "token", "--read=*", "--write=*", "--admin", cwd=auth)
        return {"FRESHET_TOKEN": token.strip(), "FRESHET_CA": str(tls / "ca.crt")}

    def start_pod(self, deployment):
        """Runs the container's command. Only ports, mounts, the store and the database differ."""
        pod = pod_of(deployment)
        (container,) = pod["containers"]
        ports = {port["name"]: self.reserve_port() for port in container["ports"]}
        changes = {f":{it['containerPort']}$": f":{ports[it['name']]}" for it in container["ports"]}
        volumes = {volume["name"]: volume for volume in pod.get("volumes", [])}
        for mount in container.get("volumeMounts", []):
            volume = volumes[mount["name"]]
            source = volume.get("secret", {}).get("secretName") or volume["configMap"]["name"]
            changes[f"^{mount['mountPath']}"] = str(self.folder / source)
        env = variables_of(deployment) | LOCAL_DATA
        for old, new in changes.items():
            env = {name: re.sub(old, new, value) for name, value in env.items()}

        def url(scheme, port, path=""):
            return f"{scheme.lower()}://localhost:{ports[port]}{path}"

        ready, live = (container[it]["httpGet"] for it in ("readinessProbe", "livenessProbe"))
        node = self.start_node([self.freshet, *container["args"]], env, probe=url(**ready))
        self.assertTrue(answers(url(**live)))
        server, admin = (url(ready["scheme"], port) for port in ("clients", "admin"))
        return node, {"FRESHET_SERVER": server, "FRESHET_ADMIN": admin}

    def test_three_zones_form_a_cluster_that_keeps_its_streams_through_an_update(self):
        credentials = self.make_secrets()
        deployments = render(zones=["a", "b", "c"], cpus=2)["Deployment"]
        pods = [self.start_pod(deployment) for deployment in deployments]
        _, urls = pods[-1]
        status = json.loads(
            run(self.freshet, "cluster", "status", "--json", env=urls | credentials)
        )
        self.assertEqual({node["zone"] for node in status["nodes"]}, set("abc"))
        with self.assertRaisesRegex(ChildProcessError, "token"):
            run(self.freshet, "ls", env=urls | {"FRESHET_CA": credentials["FRESHET_CA"]})
        self.append_and_tail(self.freshet, urls | credentials)

        for deployment, (old, _) in zip(deployments, pods, strict=True):
            _, urls = self.start_pod(deployment)
            self.stop_node(old)
            self.assert_replays(self.freshet, urls | credentials)

    def test_a_node_runs_without_tls_and_tokens_if_both_are_waived(self):
        (deployment,) = render(**WITHOUT_SECURITY)["Deployment"]
        _, urls = self.start_pod(deployment)
        self.append_and_tail(self.freshet, urls)
