"""Kubernetes's own API server and controllers, with a stand-in for its scheduler, its kubelet and its DNS."""
import base64, json, os, ssl, subprocess, time, urllib.error, urllib.request

ROOT = os.path.abspath("bundle/rootfs")  # the unpacked image
TRUSTING = ssl._create_unverified_context()  # as the kubelet's probes are


def sh(*words, **more):
    done = subprocess.run(words, capture_output=True, text=True, **more)
    assert done.returncode == 0, f"{' '.join(words)}: {done.stdout}{done.stderr}"
    return done.stdout


def write(path, text, mode=0o644):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "wb") as file:
        file.write(text.encode() if isinstance(text, str) else text)
    os.chmod(path, mode)


def spawn(name, *words):
    return subprocess.Popen(words, stdout=open(name + ".log", "a"), stderr=subprocess.STDOUT)


def succeeds(url):
    try:
        return urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": "Bearer admin"}), context=TRUSTING, timeout=2).status == 200
    except OSError:
        return False


def api(path, body=None, method=None):
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    request = urllib.request.Request("https://127.0.0.1:6443" + path, body and json.dumps(body).encode(), {"Authorization": "Bearer admin", "Content-Type": kind}, method=method)
    return json.load(urllib.request.urlopen(request, context=TRUSTING))


class Cluster:
    def __init__(self, namespace):
        self.namespace, self.core = namespace, f"/api/v1/namespaces/{namespace}"
        self.pods, self.addresses = {}, 1  # by name; and the last that was given
        sh("ip", "link", "add", "pods", "type", "bridge")
        sh("ip", "address", "add", "10.99.0.1/24", "dev", "pods")
        sh("ip", "link", "set", "pods", "up")
        sh("mount", "-t", "tmpfs", "tmpfs", "/run")
        write("hosts", ""), write(ROOT + "/etc/hosts", "")
        for hosts in "/etc/hosts", ROOT + "/etc/hosts":
            sh("mount", "--bind", "hosts", hosts)
        for mount_point in "etc/entente", "var/lib/entente/data", "var/lib/entente/state":
            os.makedirs(f"{ROOT}/{mount_point}")
        self.publish_names()
        write("tokens", "admin,admin,1,system:masters\n")
        write("kubeconfig", json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "c", "users": [{"name": "u", "user": {"token": "admin"}}],
            "clusters": [{"name": "c", "cluster": {"server": "https://127.0.0.1:6443", "insecure-skip-tls-verify": True}}],
            "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u", "namespace": namespace}}]}), 0o600)
        os.environ.update(KUBECONFIG=os.path.abspath("kubeconfig"), HOME=os.getcwd())
        sh("openssl", "genrsa", "-out", "accounts.key", "2048")
        spawn("etcd", "etcd", "--data-dir=etcd")
        spawn("api", "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--cert-dir=certificates", "--token-auth-file=tokens", "--bind-address=127.0.0.1",
              "--advertise-address=10.99.0.1", "--service-cluster-ip-range=10.98.0.0/24", "--service-account-issuer=https://issuer.example",
              "--service-account-key-file=accounts.key", "--service-account-signing-key-file=accounts.key")
        self.wait("the API server", lambda: succeeds("https://127.0.0.1:6443/readyz"), tend=False)
        spawn("controllers", "kube-controller-manager", "--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0",
              "--controllers=statefulset,job,serviceaccount,garbagecollector")
        # The API server then refuses any pod that asks for more than the strictest standard allows.
        api("/api/v1/namespaces", {"metadata": {"name": namespace, "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}})

    def wait(self, what, done, tend=True):
        deadline = time.time() + 300
        while not done():
            assert time.time() < deadline, f"waited for {what}\n" + sh("sh", "-c", "tail -n 5 *.log")
            tend and self.tend()
            time.sleep(0.2)

    def add_secret(self, name, folder):
        files = {file: base64.b64encode(open(f"{folder}/{file}", "rb").read()).decode() for file in os.listdir(folder)}
        api(self.core + "/secrets", {"metadata": {"name": name}, "data": files})

    def publish_names(self):
        with open("hosts", "w") as hosts:
            hosts.write("127.0.0.1 localhost\n" + "".join(f"{pod.address} {pod.host}\n" for pod in self.pods.values() if pod.host))

    def tend(self):
        wanted = {p["metadata"]["name"]: p for p in api(self.core + "/pods")["items"] if "deletionTimestamp" not in p["metadata"]}
        secrets = {s["metadata"]["name"]: s["data"] for s in api(self.core + "/secrets")["items"]}
        for name, pod in list(self.pods.items()):
            if wanted.get(name, {}).get("metadata", {}).get("uid") != pod.uid:
                self.pods.pop(name).stop()
        for name, described in wanted.items():
            if name not in self.pods and all(v["secret"]["secretName"] in secrets for v in described["spec"]["volumes"] if "secret" in v):
                self.addresses += 1
                self.pods[name] = Pod(self, described, f"10.99.0.{self.addresses}")
                self.publish_names()
                self.pods[name].start(secrets)
        for pod in self.pods.values():
            pod.report()


class Pod:
    """The image under a pod's user, with its mounts and its own address, and with everything else read-only."""

    def __init__(self, cluster, described, address):
        self.cluster, self.spec, self.address, self.told = cluster, described["spec"], address, None
        self.name, self.uid = described["metadata"]["name"], described["metadata"]["uid"]
        (self.container,) = self.spec["containers"]
        self.host = "subdomain" in self.spec and f"{self.spec['hostname']}.{self.spec['subdomain']}.{cluster.namespace}.svc.cluster.local"

    def fill(self, volume, secrets):
        path = os.path.abspath("volumes/" + volume.get("persistentVolumeClaim", {}).get("claimName", f"{self.uid}/{volume['name']}"))
        os.makedirs(path, exist_ok=True)
        if "persistentVolumeClaim" in volume:
            api(f"{self.cluster.core}/persistentvolumeclaims/{os.path.basename(path)}")
            os.makedirs(path + "/lost+found", 0o700, exist_ok=True)
        elif "secret" in volume:
            for key, value in secrets[volume["secret"]["secretName"]].items():
                write(f"{path}/{key}", base64.b64decode(value), volume["secret"]["defaultMode"])
        for source in volume.get("projected", {}).get("sources", []):
            for item in source["secret"]["items"]:
                if value := secrets.get(source["secret"]["name"], {}).get(item["key"]):
                    write(f"{path}/{item['path']}", base64.b64decode(value), volume["projected"]["defaultMode"])
        sh("chgrp", "-R", str(self.spec["securityContext"]["fsGroup"]), path)
        os.chmod(path, 0o2775)
        return path

    def start(self, secrets):
        net, user = "pod" + self.address.split(".")[-1], self.spec["securityContext"]
        sh("sh", "-ec", f"""ip netns add {net}; ip link add {net} type veth peer name eth0 netns {net}; ip link set {net} master pods up
            ip -n {net} address add {self.address}/24 dev eth0; ip -n {net} link set eth0 up; ip -n {net} link set lo up""")
        volumes = {v["name"]: self.fill(v, secrets) for v in self.spec["volumes"]}
        script = [f"mount --rbind {ROOT} {ROOT}", f"mount -o remount,bind,ro {ROOT}"]
        for m in self.container["volumeMounts"]:
            source = volumes[m["name"]] + "/" + m.get("subPathExpr", "").replace("$(POD_NAME)", self.name)
            script.append(f"mount --bind -o {'ro' if m.get('readOnly') else 'rw'} {source} {ROOT}{m['mountPath']}")
        variables = " ".join(f"{v['name']}={v.get('value', self.name)}" for v in self.container.get("env", []))
        script.append(f"exec env -i {variables} $(command -v chroot) --userspec {user['runAsUser']}:{user['runAsGroup']} {ROOT} /usr/bin/entente {' '.join(self.container['args'])}")
        self.process = spawn(self.name, "ip", "netns", "exec", net, "sh", "-ec", "\n".join(script))

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def is_ready(self):
        probe = self.container.get("readinessProbe", {})
        if get := probe.get("httpGet"):
            return succeeds(f"{get['scheme'].lower()}://{self.address}:{get['port']}{get['path']}")
        return "tcpSocket" in probe and subprocess.run(["bash", "-c", f": </dev/tcp/{self.address}/{probe['tcpSocket']['port']}"], capture_output=True).returncode == 0

    def report(self):
        ended = self.process.poll()
        assert not ended and (ended is None or self.spec["restartPolicy"] == "Never"), f"{self.name} has ended: {open(self.name + '.log').read()[-2000:]}"
        now = ("Running", self.is_ready()) if ended is None else ("Succeeded", False)
        if now != self.told:
            self.told, since = now, time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
            status = {"phase": now[0], "conditions": [{"type": "Ready", "status": str(now[1]), "lastTransitionTime": since}]}
            try:
                api(f"{self.cluster.core}/pods/{self.name}/status", {"metadata": {"uid": self.uid}, "status": status}, "PATCH")
            except urllib.error.HTTPError as refusal:
                assert refusal.code in (404, 409, 422), refusal.read()  # a controller has just replaced it
