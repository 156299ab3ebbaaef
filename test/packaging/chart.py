"""Follows docs/kubernetes.md: installs the chart, founds a network, upgrades it, and takes both volumes from a store. Run by check."""
import os, shutil
from cluster import Cluster, api, sh, write

CHART = "deploy/helm/entente"
VALUES = "stores.zones={north,south,coast},gateways.linkService=NodePort,gateways.partners[0].network=tessaly,gateways.partners[0].address=10.99.0.1:9"
STORES = [f"norvale-store-{i}" for i in range(3)]


def helm(verb, values):
    sh("helm", verb, "norvale", CHART, "--set", f"{VALUES},{values}")


def entente(*words, token=None):
    urls = ",".join(f"https://{name}.norvale-store.entente.svc.cluster.local:7400" for name in STORES)
    variables = {"ENTENTE_URL": urls, "ENTENTE_CA": "norvale/ca.pem", "ENTENTE_TOKEN": token or open("norvale/operator.token").read().strip()}
    return sh("./entente", *words, env=variables).strip()


def is_rolled_out():
    sets = api("/apis/apps/v1/namespaces/entente/statefulsets")["items"]
    return all(s["status"].get("observedGeneration") == s["metadata"]["generation"] and
               s["status"].get("updatedReplicas") == s["status"].get("readyReplicas") == s["spec"]["replicas"] for s in sets)


for values in "stores.new=0", "stores.new=3," + VALUES:
    sh("helm", "lint", "--strict", CHART, "--set", values)
cluster = Cluster("entente")

helm("install", "stores.new=3")
write("nodes.toml", api(cluster.core + "/configmaps/norvale-nodes")["data"]["nodes.toml"])
sh("./entente", "found", "norvale", "nodes.toml")
write("treaty.toml", sh("./entente", "treaty", "draft", "norvale", "--offline"))
sh("./entente", "treaty", "sign", "norvale", "treaty.toml", "--offline")
for name in os.listdir("norvale/nodes"):
    cluster.add_secret(name, "norvale/nodes/" + name)
cluster.wait("the Jobs", lambda: all(job["status"].get("succeeded") for job in api("/apis/batch/v1/namespaces/entente/jobs")["items"]))
helm("upgrade", "stores.new=0")
cluster.wait("the nodes", is_rolled_out)
crew = entente("source", "enrol", "crew", "--authority", "Roads", "--level", "officer")
entente("report", "bridge/1", "status", "closed", token=crew)
print("The network runs.")

first = {name: pod.uid for name, pod in cluster.pods.items()}
helm("upgrade", "stores.new=0,image.tag=next")


def goes_on():
    assert sum(cluster.pods[name].told[1] for name in STORES if name in cluster.pods) >= 2, "two stores are out at once"
    assert "closed" in entente("why", "bridge/1")
    return is_rolled_out()


cluster.wait("the upgrade", goes_on)
assert not any(pod.uid == first[name] for name, pod in cluster.pods.items())
print("It was upgraded one store at a time.")

cluster.pods.pop(STORES[0]).stop()
for volume in "data", "state":
    shutil.rmtree(f"volumes/{volume}-{STORES[0]}")
os.remove(STORES[0] + ".log")
cluster.wait("the refill", lambda: STORES[0] in cluster.pods and cluster.pods[STORES[0]].told[1])
assert "disk_damaged" in open(STORES[0] + ".log").read(), open(STORES[0] + ".log").read()
assert "closed" in entente("why", "bridge/1")
print("A store that lost both volumes was refilled.")
