"""One installation of the chart, handled with the commands of docs/operations/kubernetes.md."""

import json
import random
from pathlib import Path

from control_plane import ControlPlane, Object
from host import SCRATCH, CommandError, run, wait_until
from kubelet import Kubelet
from sandbox import Sandbox

DEPLOY = Path(__file__).parents[2] / "deploy"
KEEPERS = ["keeper-0", "keeper-1", "keeper-2"]


class Release:
    def __init__(self, api: ControlPlane, kubelet: Kubelet, namespace: str) -> None:
        self.api, self.kubelet, self.namespace = api, kubelet, namespace
        self.folder = SCRATCH / namespace
        self.service = f"twinrun.{namespace}.svc"
        self._values = [
            "keepers.image=one",
            "workers.image=one",
            "workers.args={worker}",
            "workers.replicas=3",
            "keepers.minReadySeconds=0",
        ]
        labels = {"pod-security.kubernetes.io/enforce": "restricted"}
        api.call("POST", "namespaces", {"metadata": {"name": namespace, "labels": labels}})

    def make_files(self) -> None:
        founders = (f"--keeper=twinrun-{it}.twinrun-keeper.{self.namespace}.svc" for it in KEEPERS)
        self.init(*founders, f"--host={self.service}", "--workers=10", "--copies=2")

    def init(self, *words: str) -> None:
        run("twinrun", "init", *words, f"--dir={self.folder}")
        self.upload()

    def upload(self) -> None:
        run(DEPLOY / "upload-to-kubernetes", self.folder, "twinrun", "-n", self.namespace)

    def deploy(self, *values: str) -> None:
        flags = (f"--set={it}" for it in [*self._values, *values])
        self.helm("upgrade", "--install", "twinrun", str(DEPLOY / "chart"), *flags)
        self._values += values

    def helm(self, *words: str) -> str:
        return run("helm", "-n", self.namespace, *words)

    def kubectl(self, *words: str) -> str:
        return run("kubectl", "-n", self.namespace, *words)

    def uninstall(self, *, is_orderly: bool = False) -> None:
        self.kubectl("scale", "statefulset/twinrun-worker", "--replicas=0")
        wait_until("the workers have stopped", lambda: not self.pods("worker"))
        self.uninstall_with_workers(is_orderly=is_orderly)

    def uninstall_with_workers(self, *, is_orderly: bool = False) -> None:
        self.helm("uninstall", "twinrun")
        if not is_orderly:
            # Keepers that stop together would look for successors for 10 s.
            self.kubectl("delete", "pods", "--all", "--grace-period=1", "--wait=false")
        wait_until("no pod is left", lambda: not self.pods())

    def pods(self, group: str = "") -> dict[str, Object]:
        """By the name of the keeper or worker that each runs."""
        pods = self.api.items(f"namespaces/{self.namespace}/pods")
        named = {pod["metadata"]["name"].removeprefix("twinrun-"): pod for pod in pods}
        return {name: pod for name, pod in named.items() if name.startswith(group)}

    def sandboxes(self, group: str) -> dict[str, Sandbox]:
        """Those of the pods that run, and have not been told to stop."""
        started = self.kubelet.sandboxes
        return {
            name: started[about["uid"]]
            for name, pod in self.pods(group).items()
            if (about := pod["metadata"])["uid"] in started and "deletionTimestamp" not in about
        }

    def await_keepers_running(self) -> None:
        wait_until("the keepers run", lambda: list(self.sandboxes("keeper")) == KEEPERS)

    def await_rollout(self, *groups: str) -> None:
        for group in groups:
            self.kubectl("rollout", "status", f"statefulset/twinrun-{group}")

    def evict(self, name: str) -> Object:
        pod = f"twinrun-{name}"
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}}
        return self.api.call("POST", f"namespaces/{self.namespace}/pods/{pod}/eviction", eviction)

    def _token(self, scope: str) -> str:
        return (self.folder / f"tokens/{scope}.token").read_text().strip()

    def twinrun(self, *words: str) -> Object:
        sandbox = self.sandboxes("keeper")["keeper-0"]
        command = ("twinrun", *words, "--json", "--wait=60")
        return dict(json.loads(sandbox.execute(*command, stdin=self._token("admin"))))

    def request(self, path: str, *flags: str) -> Object:
        """Asks one of the keepers behind the service, which must show the service's name."""
        addresses = self.api.endpoints().get(self.service)
        if not addresses:
            raise CommandError("no keeper is ready")
        answer = run(
            *("curl", "--silent", "--show-error", "--fail-with-body", "--max-time", "5", *flags),
            *("--resolve", f"{self.service}:7480:{random.choice(addresses)}"),
            *("--cacert", self.folder / "ca.pem", "--oauth2-bearer", self._token("invoke")),
            f"https://{self.service}:7480/v1/entities/account/{path}",
        )
        return dict(json.loads(answer))

    def invoke(self, path: str, key: str, body: Object) -> None:
        flags = ("--header", f"Idempotency-Key: {key}", "--json", json.dumps(body))
        wait_until(f"{key} commits", lambda: self.request(path, *flags))
