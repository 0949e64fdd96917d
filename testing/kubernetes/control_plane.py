"""A real etcd, API server, scheduler and controller manager, and nodes that exist only there."""

import http.client
import json
import os
import secrets
import ssl
from contextlib import closing
from pathlib import Path
from typing import Any
from urllib.parse import urljoin

from host import PATIENCE, SCRATCH, run, start, wait_until

Object = dict[str, Any]

ADDRESS = "10.0.0.1"
BRIDGE = "pods"
NODES = 5
KUBECONFIG = SCRATCH / "kubeconfig"
# Those that watch over nodes are left out, as no node sends heartbeats.
CONTROLLERS = (
    "statefulset,disruption,endpointslice,serviceaccount,root-ca-cert-publisher,"
    "persistentvolume-binder,pvc-protection,garbagecollector"
)
COMPONENT_FLAGS = (f"--kubeconfig={KUBECONFIG}", "--leader-elect=false", "--secure-port=0")


class ApiError(OSError):
    pass


def make_certificate(name: str) -> tuple[Path, Path]:
    certificate, key = SCRATCH / f"{name}.crt", SCRATCH / f"{name}.key"
    subject = ("-subj", f"/CN={name}", "-addext", f"subjectAltName=IP:{ADDRESS}")
    kind = ("-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256")
    files = ("-keyout", key, "-out", certificate)
    run("openssl", "req", "-x509", "-nodes", *kind, *subject, *files)
    return certificate, key


class ControlPlane:
    def __init__(self) -> None:
        run("ip", "link", "set", "lo", "up")
        # A bridge with no address of its own takes one of its ports', which come and go.
        run("ip", "link", "add", BRIDGE, "address", "02:00:00:00:00:01", "up", "type", "bridge")
        run("ip", "address", "add", f"{ADDRESS}/16", "dev", BRIDGE)
        certificate, key = make_certificate("kubernetes")
        self._token = secrets.token_hex()
        self._tls = ssl.create_default_context(cafile=certificate)
        self._start_api_server(certificate, key)
        self._point_tools_here(certificate)
        wait_until("the API server is ready", lambda: run("kubectl", "get", "--raw=/readyz"))
        for number in range(NODES):
            self._add_node(f"node-{number}", zone=f"zone-{number % 3}")
        # If it misses the binding of a claim, it would otherwise leave that pod for 5 minutes.
        retry = "--pod-max-in-unschedulable-pods-duration=1s"
        start("scheduler", "kube-scheduler", *COMPONENT_FLAGS, retry)
        self._start_controllers(certificate)

    def _start_api_server(self, certificate: Path, key: Path) -> None:
        tokens = SCRATCH / "tokens.csv"
        tokens.write_text(f"{self._token},admin,admin,system:masters\n")
        start("etcd", "etcd", f"--data-dir={SCRATCH}/etcd")
        start(
            "api-server",
            "kube-apiserver",
            "--etcd-servers=http://127.0.0.1:2379",
            f"--advertise-address={ADDRESS}",
            "--service-cluster-ip-range=10.1.0.0/24",
            f"--tls-cert-file={certificate}",
            f"--tls-private-key-file={key}",
            f"--token-auth-file={tokens}",
            f"--service-account-issuer=https://{ADDRESS}",
            f"--service-account-key-file={certificate}",
            f"--service-account-signing-key-file={key}",
            "--disable-admission-plugins=TaintNodesByCondition",
        )

    def _point_tools_here(self, certificate: Path) -> None:
        cluster = {"server": f"https://{ADDRESS}:6443", "certificate-authority": str(certificate)}
        config = {
            "clusters": [{"name": "check", "cluster": cluster}],
            "users": [{"name": "check", "user": {"token": self._token}}],
            "contexts": [{"name": "check", "context": {"cluster": "check", "user": "check"}}],
            "current-context": "check",
        }
        KUBECONFIG.write_text(json.dumps(config))
        os.environ.update(KUBECONFIG=str(KUBECONFIG), HOME=str(SCRATCH))

    def _add_node(self, name: str, zone: str) -> None:
        labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}
        status = {"capacity": {"cpu": "64", "memory": "256Gi", "pods": "110"}}
        self.call("POST", "nodes", {"metadata": {"name": name, "labels": labels}, "status": status})

    def _start_controllers(self, authority: Path) -> None:
        self._controllers = start(
            "controllers",
            "kube-controller-manager",
            *COMPONENT_FLAGS,
            f"--controllers={CONTROLLERS}",
            f"--root-ca-file={authority}",
        )

    def become_another_cluster(self) -> None:
        """Publishes another authority, which is all that a pod can see of the difference."""
        self._controllers.kill()
        self._controllers.wait()
        authority, _ = make_certificate("another")
        self._start_controllers(authority)

        def published() -> set[str]:
            maps = self.items("configmaps?fieldSelector=metadata.name=kube-root-ca.crt")
            return {it["data"]["ca.crt"] for it in maps}

        wait_until("it is published", lambda: published() == {authority.read_text()})

    def call(self, method: str, path: str, body: Object | None = None) -> Object:
        target = urljoin("/api/v1/", path)
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": kind}
        link = http.client.HTTPSConnection(ADDRESS, 6443, timeout=PATIENCE, context=self._tls)
        with closing(link):
            link.request(method, target, json.dumps(body) if body else None, headers)
            response = link.getresponse()
            text = response.read().decode()
        if response.status >= 300:
            raise ApiError(f"{method} {path}: {text}")
        answer: Object = json.loads(text)
        return answer

    def items(self, path: str) -> list[Object]:
        return list(self.call("GET", path)["items"])

    def endpoints(self) -> dict[str, list[str]]:
        """The addresses behind each name of a service or a pod, as Kubernetes has worked out."""
        names: dict[str, list[str]] = {}
        for part in self.items("/apis/discovery.k8s.io/v1/endpointslices"):
            about = part["metadata"]
            service = f"{about['labels']['kubernetes.io/service-name']}.{about['namespace']}.svc"
            for endpoint in part["endpoints"] or []:
                if endpoint["conditions"]["ready"]:
                    names.setdefault(service, []).extend(endpoint["addresses"])
                    if "hostname" in endpoint:
                        names[f"{endpoint['hostname']}.{service}"] = endpoint["addresses"]
        return names
